package org.reachline.property;

import java.math.BigInteger;
import java.util.List;
import org.reachline.concurrent.Interruption;
import org.reachline.interpreter.Interpreter;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.State;
import org.reachline.task.FiringBudget;
import org.reachline.task.Task;
import org.reachline.task.Verdict;
import org.reachline.task.Witness;

/** Answers a task's claims from the sets of its reachable states, whichever method holds those. */
public final class ClaimJudge {
    private final Task task;
    private final ReachableSets sets;
    private final Interpreter interpreter;
    private final State initial;
    private final FiringBudget firings = new FiringBudget();
    private int lastSet = ReachableSets.ALL;
    private int movesLeft = Witness.MAX_MOVES;

    private ClaimJudge(Task task, ReachableSets sets) {
        this.sets = sets;
        this.task = task;
        interpreter = new Interpreter(task.model());
        initial = State.declared(task.model(), task.entries().getFirst());
    }

    /** Returns a verdict for each claim, in order. It blocks while the sets do. */
    public static List<Verdict> judge(Task task, ReachableSets sets) {
        ClaimJudge judge = new ClaimJudge(task, sets);
        return task.claims().stream().map(judge::judge).toList();
    }

    private Verdict judge(Claim claim) {
        Interruption.poll();
        try (SetAlgebra algebra = new SetAlgebra(sets, () -> ++lastSet)) {
            TraceBuilder trace = new TraceBuilder(interpreter, sets, initial, movesLeft, firings);
            Verdict verdict = switch (claim) {
                case Claim.Holds holds -> new CtlCheck(algebra, sets, trace).judge(holds.formula());
                case Claim.LeadsTo leads -> new ResponseCheck(task.model(), algebra, sets, trace).judge(leads);
                case Claim.Free free -> new GoalSearch(task, sets).judge(free, algebra, trace);
                case Claim.Count count -> count(algebra.satisfying(count.formula()), trace);
                case Claim.Bound bound -> new Verdict(true, BigInteger.valueOf(bound(bound.sums(), algebra)), null);
            };
            movesLeft -= verdict.trace() == null ? 0 : verdict.trace().moves().size();
            return verdict;
        }
    }

    private Verdict count(int set, TraceBuilder trace) {
        BigInteger states = sets.count(set);
        return new Verdict(
                true, states, states.signum() == 0 ? null : trace.build(() -> trace.goTo(ReachableSets.ALL, set)));
    }

    /** Doubles a value until no state reaches it, and then bisects. */
    private long bound(List<Formula.Sum> sums, SetAlgebra algebra) {
        long reached = sums.get(initial.configuration()).value(initial.marking());
        long stride = 1;
        while (reaches(sums, reached + stride, algebra)) {
            reached += stride;
            stride *= 2;
        }
        for (stride /= 2; stride > 0; stride /= 2) {
            reached += reaches(sums, reached + stride, algebra) ? stride : 0;
        }
        return reached;
    }

    private boolean reaches(List<Formula.Sum> sums, long value, SetAlgebra algebra) {
        List<Formula> formulas = sums.stream()
                .<Formula>map(sum ->
                        new Formula.Comparison(sum, Formula.Relation.AT_LEAST, new Formula.Sum(List.of(), value)))
                .toList();
        try (SetAlgebra scratch = algebra.scratch()) {
            return !sets.isEmpty(scratch.of(new SetOperation.Marking(formulas)));
        }
    }
}
