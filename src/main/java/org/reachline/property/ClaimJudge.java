package org.reachline.property;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    private final List<Verdict> verdicts;
    private final Observer observer;
    private final ShortestTraces<Integer> traces = new ShortestTraces<>();
    /** By what they share. */
    private final ListMultimap<Claim, Claim> unjudgedLocals = ArrayListMultimap.create();

    private final Map<Claim, Verdict> judgedAlongside = new HashMap<>();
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
        task.claims().stream()
                .filter(claim -> claim.scope().isLocal())
                .forEach(claim -> unjudgedLocals.put(SharedCheck.sharedPart(claim), claim));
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
        Claim claim = task.claims().get(index);
        Verdict known = judgedAlongside.remove(claim);
        if (known == null) {
            return judgeAnew(claim, mayTrace);
        }
        return known.lacksTrace() && mayTrace.test(known) ? judgeAnew(claim, _ -> true) : known;
    }

    private Verdict judgeAnew(Claim claim, Predicate<Verdict> mayTrace) {
        try (SetAlgebra algebra = new SetAlgebra(sets, () -> ++lastSet)) {
            TraceBuilder trace = newTrace(algebra, mayTrace);
            return switch (claim) {
                case Claim.Holds _, Claim.LeadsTo _ -> judgeWithFellows(claim, algebra, trace);
                case Claim.Free free -> new GoalSearch(task, sets).judge(free, algebra, trace);
                case Claim.Count count ->
                    count(new FormulaSets(task.model(), claim.scope(), algebra).satisfying(count.formula()), trace);
                case Claim.Bound bound -> new Verdict(true, BigInteger.valueOf(bound(bound.sums(), algebra)), null);
            };
        }
    }

    /** The first claim of a local property also gives the others their verdicts, without traces. */
    private Verdict judgeWithFellows(Claim claim, SetAlgebra algebra, TraceBuilder trace) {
        try (SharedCheck check = new SharedCheck(task.model(), claim, sets, algebra)) {
            for (Claim fellow : unjudgedLocals.removeAll(SharedCheck.sharedPart(claim))) {
                if (!fellow.equals(claim)) {
                    Interruption.poll();
                    judgedAlongside.put(fellow, check.judge(fellow, newTrace(algebra, _ -> false)));
                }
            }
            return check.judge(claim, trace);
        }
    }

    private TraceBuilder newTrace(SetAlgebra algebra, Predicate<Verdict> mayTrace) {
        return new TraceBuilder(interpreter, sets, algebra, task.entries(), traces, mayTrace);
    }

    private Verdict count(int set, TraceBuilder trace) {
        Verdict counted = new Verdict(true, sets.count(set), null);
        return BigInteger.ZERO.equals(counted.value()) ? counted : trace.showing(counted, () -> trace.reach(set));
    }

    private long bound(List<Formula.Sum> sums, SetAlgebra algebra) {
        State initial = State.declared(task.model(), task.entries().getFirst());
        return Bisection.largest(
                sums.get(initial.configuration()).value(initial.marking()),
                Long.MAX_VALUE,
                value -> reaches(sums, value, algebra));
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
