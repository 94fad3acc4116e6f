package org.reachline.check.plan;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * How much time one composition has earned, against the exploration that it competes with. One thread uses it.
 *
 * <p>It always gets a small share of what exploring must cost: the processor time that exploring has taken so far, or
 * the time for the states already known to exist. So a loser costs little, and one that is far ahead is never held
 * back. From the process's {@link Savings} it may draw a head start, and then as much again as exploring must cost,
 * unless a similar task has shown that to be in vain.
 */
final class Pace {
    /** Up to this much of a head start may leave all other threads idle. */
    static final long FREE_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    /** Tasks of several modules nearly always compose, but may show few of their states until the end. */
    private static final long MODULAR_HEAD_START_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long FLAT_HEAD_START_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long OUTCLASSED_HEAD_START_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** About the least that a thread takes to explore a state. */
    private static final double NANOS_PER_STATE = 150;

    private static final double SHARE = 0.1;
    private static final long INSTALMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Exploration begins by then in any case, since it is what finds a model to be unbounded. */
    private static final double MAX_ALONE_NANOS = 30e9;

    private final Savings savings;
    private final long headStartNanos;
    private final boolean outclassedBefore;

    /** Twice the time in which a similar task was composed. */
    private final long trustedNanos;

    private long drawnNanos;
    private long composedNanos;
    private double exploredNanos;
    private long expectedNanos;

    Pace(Savings savings, Optional<Forecast> forecast, boolean modular) {
        this.savings = savings;
        headStartNanos = modular ? MODULAR_HEAD_START_NANOS : FLAT_HEAD_START_NANOS;
        outclassedBefore = forecast.filter(Forecast::outclassed).isPresent();
        trustedNanos = forecast.filter(Forecast::composed)
                .map(past -> TimeUnit.MILLISECONDS.toNanos(2 * past.millis()))
                .orElse(0L);
    }

    void composed(long nanos, long statesKnown) {
        composedNanos += nanos;
        expectedNanos = Math.max(expectedNanos, explorationNanos(statesKnown));
        long limit = outclassedBefore ? OUTCLASSED_HEAD_START_NANOS : Math.max(headStartNanos, expectedNanos);
        drawnNanos += savings.withdraw(Math.min(composedNanos + INSTALMENT_NANOS, limit) - drawnNanos);
    }

    void explored(long nanos, int threads) {
        exploredNanos += (double) nanos * threads;
    }

    /** Whether an exploration on this many threads may still be put off. */
    boolean mayComposeAlone(int threads) {
        long free = Math.min(drawnNanos, Math.min(headStartNanos, FREE_NANOS));
        double earned = free + (drawnNanos - free + SHARE * expectedNanos) / threads;
        return composedNanos <= Math.max((double) trustedNanos, Math.min(earned, MAX_ALONE_NANOS));
    }

    boolean mayCompose() {
        return composedNanos
                <= Math.max(drawnNanos, trustedNanos) + SHARE * Math.max((double) expectedNanos, exploredNanos);
    }

    /** Settles the account of a race for this many states, and returns what it teaches. */
    Forecast settle(long states, boolean composed, Duration elapsed) {
        if (composed) {
            savings.deposit(explorationNanos(states) - composedNanos);
            savings.deposit(drawnNanos);
        }
        boolean outclassed = !composed && (outclassedBefore || composedNanos >= explorationNanos(states) / 2);
        return new Forecast(
                states,
                composed,
                outclassed,
                elapsed.toMillis(),
                composed ? composedNanos / 1_000_000 : states / 1_500,
                composed ? 1 : Math.clamp(states / 100_000, 1, 1_024));
    }

    /** Returns about the least time that exploring so many states takes. */
    static long explorationNanos(long states) {
        return (long) (states * NANOS_PER_STATE);
    }
}
