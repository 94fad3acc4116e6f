package org.reachline.property;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.State;
import org.reachline.model.task.ClaimAtHand;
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
    private final List<Verdict> verdicts;
    private final ShortestTraces<Integer> traces = new ShortestTraces<>();
    private final Observer observer;
    private int lastSet = ReachableSets.ALL;

    /** Hears how far the judge has come, on the judge's thread. Each list is a view, which changes as it goes on. */
    public interface Observer {
        Observer NONE = new Observer() {};

        /** Comes before all work on a claim, with a verdict for each claim: undecided for those that are still to be judged. */
        default void judging(ClaimAtHand claim, List<Verdict> soFar) {}

        /** Comes once, before any trace is sought, with all verdicts. They then gain their traces. */
        default void judged(List<Verdict> all) {}
    }

    private ClaimJudge(Task task, ReachableSets sets, Observer observer) {
        this.observer = observer;
        verdicts = new ArrayList<>(Collections.nCopies(task.claims().size(), Verdict.UNDECIDED));
        this.sets = sets;
        this.task = task;
        interpreter = new Interpreter(task.model());
        initial = State.declared(task.model(), task.entries().getFirst());
    }

    /** Returns a verdict for each claim, in order. The shortest traces are kept. It blocks while the sets do. */
    public static List<Verdict> judge(Task task, ReachableSets sets) {
        return judge(task, sets, Observer.NONE, false);
    }

    /**
     * Does the same, and tells an observer of each verdict.
     *
     * @param makesSets whether the observer may make sets of its own once all is judged, so that none should be held meanwhile
     */
    public static List<Verdict> judge(Task task, ReachableSets sets, Observer observer, boolean makesSets) {
        return new ClaimJudge(task, sets, observer).judgeAll(makesSets);
    }

    /**
     * A trace can take far longer than any verdict, so at most the last claim's is built at once. The other claims that need one are
     * judged again, since to hold their sets meanwhile could cost a verdict.
     */
    private List<Verdict> judgeAll(boolean makesSets) {
        List<Claim> claims = task.claims();
        int deferred = makesSets ? claims.size() : Math.max(0, claims.size() - 1);
        for (int index = 0; index < deferred; index++) {
            verdicts.set(index, judge(index, _ -> false));
        }
        Predicate<Verdict> announce = verdict -> {
            verdicts.set(deferred, verdict);
            observer.judged(Collections.unmodifiableList(verdicts));
            return true;
        };
        if (deferred < claims.size()) {
            Verdict verdict = judge(deferred, announce);
            if (verdicts.get(deferred).equals(Verdict.UNDECIDED)) {
                var _ = announce.test(verdict);
            }
            settle(deferred, verdict);
        } else {
            observer.judged(Collections.unmodifiableList(verdicts));
        }
        for (int index = 0; index < deferred; index++) {
            if (verdicts.get(index).lacksTrace()) {
                settle(index, judge(index, _ -> true));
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

    private Verdict judge(int index, Predicate<Verdict> mayTrace) {
        observer.judging(new ClaimAtHand(index + 1, verdicts.size(), null), Collections.unmodifiableList(verdicts));
        Interruption.poll();
        try (SetAlgebra algebra = new SetAlgebra(sets, () -> ++lastSet)) {
            TraceBuilder trace = new TraceBuilder(interpreter, sets, initial, traces, mayTrace);
            return switch (task.claims().get(index)) {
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
