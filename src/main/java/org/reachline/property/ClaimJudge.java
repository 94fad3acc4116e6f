package org.reachline.property;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.State;
import org.reachline.model.task.ShortestTraces;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.interpreter.Interpreter;

/** Answers a task's claims from the sets of its reachable states, whichever method holds those. */
public final class ClaimJudge {
    private final Task task;
    private final ReachableSets sets;
    private final Interpreter interpreter;
    private final State initial;
    private final List<Verdict> verdicts = new ArrayList<>();
    private final ShortestTraces<Integer> traces = new ShortestTraces<>();
    private int lastSet = ReachableSets.ALL;

    private ClaimJudge(Task task, ReachableSets sets) {
        this.sets = sets;
        this.task = task;
        interpreter = new Interpreter(task.model());
        initial = State.declared(task.model(), task.entries().getFirst());
    }

    /** Returns a verdict for each claim, in order. The shortest traces are kept. It blocks while the sets do. */
    public static List<Verdict> judge(Task task, ReachableSets sets) {
        return judge(task, sets, _ -> {}, false);
    }

    /**
     * Does the same. Before any trace is sought, {@code known} gets a view of all verdicts, which then gain their traces.
     *
     * @param makesSets whether {@code known} may make sets of its own, so that none should be held meanwhile
     */
    public static List<Verdict> judge(Task task, ReachableSets sets, Consumer<List<Verdict>> known, boolean makesSets) {
        return new ClaimJudge(task, sets).judgeAll(known, makesSets);
    }

    /**
     * A trace can take far longer than any verdict, so at most the last claim's is built at once. The other claims that need one are
     * judged again, since to hold their sets meanwhile could cost a verdict.
     */
    private List<Verdict> judgeAll(Consumer<List<Verdict>> known, boolean makesSets) {
        List<Claim> claims = task.claims();
        int deferred = makesSets ? claims.size() : Math.max(0, claims.size() - 1);
        for (int index = 0; index < deferred; index++) {
            verdicts.add(judge(claims.get(index), _ -> false));
        }
        Predicate<Verdict> announce = verdict -> {
            verdicts.add(verdict);
            known.accept(Collections.unmodifiableList(verdicts));
            return true;
        };
        if (deferred < claims.size()) {
            Verdict verdict = judge(claims.getLast(), announce);
            if (verdicts.size() < claims.size()) {
                var _ = announce.test(verdict);
            }
            settle(deferred, verdict);
        } else {
            known.accept(Collections.unmodifiableList(verdicts));
        }
        for (int index = 0; index < deferred; index++) {
            if (verdicts.get(index).lacksTrace()) {
                settle(index, judge(claims.get(index), _ -> true));
            }
        }
        return List.copyOf(verdicts);
    }

    private void settle(int claim, Verdict verdict) {
        verdicts.set(claim, verdict);
        if (verdict.trace() != null) {
            traces.add(claim, verdict.trace().moves())
                    .forEach(index -> verdicts.set(index, verdicts.get(index).withoutMoves()));
        }
    }

    private Verdict judge(Claim claim, Predicate<Verdict> mayTrace) {
        Interruption.poll();
        try (SetAlgebra algebra = new SetAlgebra(sets, () -> ++lastSet)) {
            TraceBuilder trace = new TraceBuilder(interpreter, sets, initial, traces, mayTrace);
            return switch (claim) {
                case Claim.Holds holds -> new CtlCheck(algebra, sets, trace).judge(holds.formula());
                case Claim.LeadsTo leads -> new ResponseCheck(task.model(), algebra, sets, trace).judge(leads);
                case Claim.Free free -> new GoalSearch(task, sets).judge(free, algebra, trace);
                case Claim.Count count -> count(algebra.satisfying(count.formula()), trace);
                case Claim.Bound bound -> new Verdict(true, BigInteger.valueOf(bound(bound.sums(), algebra)), null);
            };
        }
    }

    private Verdict count(int set, TraceBuilder trace) {
        BigInteger states = sets.count(set);
        return states.signum() == 0
                ? new Verdict(true, states, null)
                : trace.showing(true, states, () -> trace.goTo(ReachableSets.ALL, set));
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
