package org.reachline.property;

import static org.reachline.property.ReachableSets.LONGEST_STAY;
import static org.reachline.property.ReachableSets.Stays.TOO_LONG;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;

/**
 * Judges a {@code leads to}: whether the response must come at all, how late it can, and how early. The claims of one local
 * property differ only in their bounds and in where the wait begins, so one check serves them all, and searches once.
 */
final class ResponseCheck implements AutoCloseable {
    private final FormulaSets formulas;
    private final SetAlgebra algebra;
    private final ReachableSets sets;
    private final Claim.LeadsTo shared;
    private final MoveFilter moves;
    private final Avoidance avoidance;

    /** The waiting states whose time may have no bound. It is narrowed only if a wait begins in one. */
    private final int unbounded;

    // What is so for some wait in any configuration. Where it is not, the single claims need not ask.
    private final boolean anyWaits;
    private final boolean anyMayAvoid;
    private final boolean anyUnbounded;

    /** What the searches for the times of the last few claims have found. Most configurations share theirs with others. */
    private final Queue<Long> recentLongest = EvictingQueue.create(8);

    private final Queue<Long> recentBelowShortest = EvictingQueue.create(8);

    private @Nullable WaitTimes latest;
    private @Nullable WaitTimes earliest;

    /** {@code shared} is judged wherever its property is. Its limit only guides the search. */
    ResponseCheck(FormulaSets formulas, ReachableSets sets, Claim.LeadsTo shared) {
        this(formulas, sets, shared, ReachableSets.ALL, false);
    }

    /**
     * @param among a wait counts as answered once it is outside this set
     * @param allBounded whether all waits are known to end within some time
     */
    ResponseCheck(FormulaSets formulas, ReachableSets sets, Claim.LeadsTo shared, int among, boolean allBounded) {
        this.formulas = formulas;
        this.sets = sets;
        this.shared = shared;
        algebra = formulas.algebra;
        WaitMoves wait = WaitMoves.of(formulas.model, shared);
        moves = wait.moves();
        try (Trigger anywhere = new Trigger(formulas, shared)) {
            avoidance = new Avoidance(formulas, sets, anywhere, shared, wait, among);
            anyWaits = anywhere.beginsIn(avoidance.waiting);
            if (anyWaits && sets instanceof ExploredSets explored) {
                boolean oneFailureWillDo = shared.scope().equals(ClaimScope.WHOLE_GRAPH)
                        && shared.endingSteps().isEmpty();
                boolean jams = oneFailureWillDo && avoidance.keepsToJams(anywhere);
                latest = jams ? null : BoundedWaits.find(explored, formulas, avoidance, wait, shared.limit());
                if (oneFailureWillDo) {
                    avoidance.keepToForcedPaths(anywhere);
                }
            }
            boolean allEnd = allBounded || !anyWaits || latest != null;
            anyMayAvoid = !allEnd && anywhere.beginsIn(avoidance.onSomePath());
            if (!anyMayAvoid) {
                unbounded = allEnd ? algebra.complement(ReachableSets.ALL) : avoidance.onSomePath();
            } else if (formulas.scope.hasFairness()) {
                unbounded = delayingCycles().lasting(avoidance.onSomePath(), algebra.atRest());
            } else {
                unbounded = avoidance.onCountingPath();
            }
            anyUnbounded = anyMayAvoid && anywhere.beginsIn(unbounded);
        }
    }

    Verdict judge(Claim.LeadsTo claim, TraceBuilder trace) {
        try (Trigger trigger = new Trigger(formulas, claim)) {
            long least = claim.least() == Claim.LeadsTo.NO_LEAST ? TOO_LONG : shortestTime(trigger);
            BigInteger shortest = least == TOO_LONG ? null : BigInteger.valueOf(least);
            boolean fair = formulas.scope.hasFairness();
            if ((fair ? anyMayAvoid : anyUnbounded) && trigger.beginsIn(avoidance.onCountingPath())) {
                return trace.showing(new Verdict(false, null, shortest, null), () -> {
                    trigger.show(avoidance.onCountingPath(), trace);
                    avoidance.show(trace);
                });
            }
            BigInteger longest = null;
            if (fair && anyUnbounded && trigger.beginsIn(unbounded)) {
                if (claim.limit() != Claim.LeadsTo.NO_LIMIT) {
                    return trace.showing(new Verdict(false, null, shortest, null), () -> showNoBound(trigger, trace));
                }
            } else {
                long time = longestTime(trigger);
                longest = time == TOO_LONG ? Verdict.atLeast(LONGEST_STAY) : BigInteger.valueOf(time);
                // Every bound that a model can state lies below the longest stay.
                if (Math.min(time, LONGEST_STAY) > claim.limit()) {
                    long shown = time == TOO_LONG ? claim.limit() + 1 : time;
                    return trace.showing(
                            new Verdict(false, longest, shortest, null), () -> show(trigger, latest(), shown, trace));
                }
            }
            if (least >= claim.least()) {
                return new Verdict(true, longest, shortest, null);
            }
            return trace.showing(new Verdict(false, longest, shortest, null), () -> {
                if (trigger.isAnsweredAtOnce()) {
                    trigger.showAnswerAtOnce(trace);
                } else {
                    show(trigger, earliest(), least, trace);
                }
            });
        }
    }

    /** Whether some wait can last for ever, on a path that counts. */
    boolean mayGoUnanswered(Trigger trigger) {
        return anyMayAvoid && trigger.beginsIn(avoidance.onCountingPath());
    }

    private Cycles delayingCycles() {
        return new Cycles(
                formulas.model,
                algebra,
                avoidance.cone,
                moves,
                MoveFilter.Delay.BEFORE_ALL,
                formulas.scope.withoutFairness());
    }

    private void showNoBound(Trigger trigger, TraceBuilder trace) {
        trigger.show(unbounded, trace);
        int resting = algebra.intersection(unbounded, algebra.atRest());
        if (trace.endsIn(algebra.somePath(unbounded, resting, moves))) {
            trace.goTo(unbounded, resting, moves);
        } else {
            delayingCycles().show(algebra.difference(unbounded, algebra.somePath(unbounded, resting, moves)), trace);
        }
    }

    private void show(Trigger trigger, WaitTimes times, long time, TraceBuilder trace) {
        try (SetAlgebra scratch = algebra.scratch()) {
            trigger.show(times.meeting(time, trigger, scratch), trace);
        }
        times.show(time, trace);
    }

    /** The sets cannot follow a step forwards, so the time after one is found by asking which times it can lead to. */
    private long longestTime(Trigger trigger) {
        if (!anyWaits) {
            return 0;
        }
        ReachableSets.LongestStays stays = (ReachableSets.LongestStays) latest().stays();
        if (!(shared.trigger() instanceof StateFormula.Fires)) {
            return stays.longest(trigger.sources(avoidance.waiting));
        }
        long most = trigger.longestAtMost(stays, latest().waiting());
        long highest = Math.min(most, LONGEST_STAY);
        long time = noted(
                Bisection.largest(
                        0, highest, meets(trigger, latest()), Iterables.concat(List.of(highest), recentLongest)),
                recentLongest);
        return time == LONGEST_STAY && most == TOO_LONG ? TOO_LONG : time;
    }

    private static long noted(long time, Queue<Long> recent) {
        if (!recent.contains(time)) {
            recent.add(time);
        }
        return time;
    }

    private long shortestTime(Trigger trigger) {
        if (trigger.isAnsweredAtOnce()) {
            return 0;
        }
        int answering = algebra.intersection(avoidance.cone, formulas.satisfying(shared.response()));
        if (!trigger.beginsIn(algebra.somePath(avoidance.waiting, answering, moves))) {
            return TOO_LONG;
        }
        long time = 1
                + noted(
                        Bisection.largest(
                                -1, LONGEST_STAY - 1, meets(trigger, earliest()).negate(), recentBelowShortest),
                        recentBelowShortest);
        return time == LONGEST_STAY ? TOO_LONG : time;
    }

    private LongPredicate meets(Trigger trigger, WaitTimes times) {
        return time -> {
            try (SetAlgebra scratch = algebra.scratch()) {
                return !scratch.isEmpty(trigger.sources(times.meeting(time, trigger, scratch), scratch));
            }
        };
    }

    private WaitTimes latest() {
        if (latest == null) {
            int bounded = algebra.difference(avoidance.waiting, unbounded);
            if (mayStopWithoutResponse(bounded)) {
                // Only the states with time left to pass stay in the set, so every stay can end by leaving it.
                int delaying = algebra.difference(bounded, algebra.of(new SetOperation.Frozen(bounded)));
                bounded = algebra.somePath(bounded, delaying, moves);
            }
            latest = new WaitTimes(sets, sets.longestStays(bounded, moves), true, bounded, moves);
        }
        return latest;
    }

    /** Whether a wait with a bound may be cut off from the response: by an urgent switch, or in unfair cycles that take no time. */
    private boolean mayStopWithoutResponse(int bounded) {
        if (anyMayAvoid && formulas.scope.hasFairness()) {
            return true;
        }
        if (moves.barredSwitches().isEmpty()) {
            return false;
        }
        Model model = formulas.model;
        int urgent = algebra.where(
                StateFormula.opening(model, index -> model.switches().get(index).urgent()));
        int ending = algebra.where(StateFormula.opening(model, index -> !moves.takesSwitch(index)));
        return algebra.meet(bounded, algebra.intersection(urgent, ending));
    }

    private WaitTimes earliest() {
        if (earliest == null) {
            earliest =
                    new WaitTimes(sets, sets.shortestStays(avoidance.waiting, moves), false, avoidance.waiting, moves);
        }
        return earliest;
    }

    @Override
    public void close() {
        Stream.of(latest, earliest)
                .filter(Objects::nonNull)
                .forEach(times -> times.stays().close());
    }
}
