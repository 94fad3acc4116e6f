package org.reachline.property;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.math.LongMath;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.State;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.ShortestTraces;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.interpreter.Interpreter;

/** Answers a task's claims from the sets of its reachable states, whichever method holds those. */
public final class ClaimJudge {
    private static final int TURN_GROWTH = 16;

    private final Task task;
    private final ReachableSets sets;
    private final Interpreter interpreter;
    private final List<State> entries;
    private final List<Verdict> verdicts;
    private final Observer observer;
    private final ShortestTraces<Integer> traces = new ShortestTraces<>();
    private final HomeStates homes;
    private final ModuleProofs proofs;
    private int lastSet = ReachableSets.ALL;

    /** Hears how far the judge has come, on the judge's thread. Each list is a view, which changes as it goes on. */
    public interface Observer {
        Observer NONE = new Observer() {};

        default ClaimSharing sharing() {
            return ClaimSharing.ALONE;
        }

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
        entries = TraceBuilder.entriesOf(task);
        proofs = new ModuleProofs(task, sets, interpreter);
        homes = new HomeStates(task, sets, () -> ++lastSet);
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
        ClaimJudge judge = new ClaimJudge(task, sets, observer);
        try (HomeStates _ = judge.homes) {
            return judge.judgeAll(makesSets);
        }
    }

    /**
     * A trace can take far longer than any verdict, so at most the last claim's is built at once. The other claims that need one are
     * judged again, since to hold their sets meanwhile could cost a verdict.
     */
    private List<Verdict> judgeAll(boolean makesSets) {
        List<List<Integer>> deferred = byProperty();
        List<Integer> last = judgeAllButOne(
                deferred.stream().filter(claims -> !adopts(claims)).toList());
        if (makesSets || last.size() != 1) {
            judge(last, _ -> false);
            observer.judged(Collections.unmodifiableList(verdicts));
        } else {
            deferred.remove(last);
            judgeAndTrace(last.getFirst());
        }
        for (List<Integer> claims : deferred) {
            judge(
                    claims.stream()
                            .filter(index -> verdicts.get(index).lacksTrace())
                            .toList(),
                    _ -> true);
        }
        return List.copyOf(verdicts);
    }

    /** Takes a property's verdicts from other runs, and tells whether it has them all. */
    private boolean adopts(List<Integer> claims) {
        ClaimSharing sharing = observer.sharing();
        boolean known = claims.stream()
                .allMatch(claim ->
                        sharing.isSettled(claim) || sharing.untraced(claim).isPresent());
        if (known) {
            claims.stream()
                    .filter(claim -> !sharing.isSettled(claim))
                    .forEach(claim -> sharing.untraced(claim).ifPresent(verdict -> verdicts.set(claim, verdict)));
        }
        return known;
    }

    /** Judges some properties in ever longer turns, and returns the claims of the one that is left last. */
    private List<Integer> judgeAllButOne(List<List<Integer>> properties) {
        record Waiting(List<Integer> claims, long rounds) {}
        Queue<Waiting> queue =
                new ArrayDeque<>(Lists.transform(properties, claims -> new Waiting(claims, ClaimTurn.FIRST_ROUNDS)));
        while (queue.size() > 1) {
            Waiting next = queue.remove();
            boolean refuted = next.claims().stream()
                    .anyMatch(claim -> observer.sharing().untraced(claim).isPresent());
            if (!(refuted && adopts(next.claims()))
                    && !ClaimTurn.suffices(next.rounds(), () -> judge(next.claims(), _ -> false))) {
                queue.add(new Waiting(next.claims(), LongMath.saturatedMultiply(next.rounds(), TURN_GROWTH)));
            }
        }
        return queue.isEmpty() ? List.of() : queue.remove().claims();
    }

    /** Returns the indexes of the claims, with those of one local property together. Cheap ones come first, so that a time limit costs the fewest, unless this run only helps another. */
    private List<List<Integer>> byProperty() {
        Map<Object, List<Integer>> groups = new LinkedHashMap<>();
        for (int index = 0; index < task.claims().size(); index++) {
            Claim claim = task.claims().get(index);
            groups.computeIfAbsent(
                            claim.scope().isLocal() ? SharedCheck.sharedPart(claim) : index, _ -> new ArrayList<>())
                    .add(index);
        }
        ListMultimap<ClaimCost, List<Integer>> byCost = Multimaps.index(
                groups.values(), claims -> ClaimCost.of(task.claims().get(claims.getFirst())));
        List<List<Integer>> cheapestFirst = byCost.keySet().stream()
                .sorted(ClaimCost.CHEAPEST_FIRST)
                .flatMap(cost -> byCost.get(cost).stream())
                .toList();
        return new ArrayList<>(observer.sharing().inOrder(cheapestFirst));
    }

    /** The observer hears of the last verdict before its trace is sought, or else when it turns out to need none. */
    private void judgeAndTrace(int last) {
        AtomicBoolean announced = new AtomicBoolean();
        judge(List.of(last), verdict -> {
            verdicts.set(last, verdict);
            announced.set(true);
            observer.judged(Collections.unmodifiableList(verdicts));
            return true;
        });
        if (!announced.get()) {
            observer.judged(Collections.unmodifiableList(verdicts));
        }
    }

    private void settle(int claim, Verdict verdict) {
        verdicts.set(claim, verdict);
        if (verdict.trace() != null && !verdict.lacksTrace()) {
            traces.add(claim, verdict.trace().moves())
                    .forEach(index -> verdicts.set(index, verdicts.get(index).withoutMoves()));
        }
    }

    /** Takes the claims of one property. */
    private void judge(List<Integer> ofProperty, Predicate<Verdict> mayTrace) {
        List<Integer> claims = ofProperty.stream()
                .filter(claim -> !observer.sharing().isSettled(claim))
                .toList();
        if (claims.isEmpty()) {
            return;
        }
        try (SetAlgebra algebra = new SetAlgebra(sets, () -> ++lastSet, homes);
                SharedCheck shared =
                        new SharedCheck(task.model(), task.claims().get(claims.getFirst()), sets, algebra, proofs)) {
            for (int index : claims) {
                observer.judging(
                        new ClaimAtHand(index + 1, verdicts.size(), null), Collections.unmodifiableList(verdicts));
                Interruption.poll();
                TraceBuilder trace = new TraceBuilder(interpreter, sets, algebra, entries, traces, mayTrace);
                Claim claim = task.claims().get(index);
                settle(
                        index,
                        switch (claim) {
                            case Claim.Holds _, Claim.LeadsTo _ -> shared.judge(claim, trace);
                            case Claim.Free free -> new GoalSearch(task, sets).judge(free, algebra, trace);
                            case Claim.Count count -> count(shared.formulas().satisfying(count.formula()), trace);
                            case Claim.Bound bound ->
                                new Verdict(true, BigInteger.valueOf(bound(bound.sums(), algebra)), null);
                        });
            }
        }
    }

    private Verdict count(int set, TraceBuilder trace) {
        Verdict counted = new Verdict(true, sets.count(set), null);
        return BigInteger.ZERO.equals(counted.value()) ? counted : trace.showing(counted, () -> trace.reach(set));
    }

    private long bound(List<Formula.Sum> sums, SetAlgebra algebra) {
        State initial = entries.getFirst();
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
