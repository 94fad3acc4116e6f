package org.reachline.check;

import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * How much time one composition has earned, against the exploration that it competes with. One thread uses it.
 *
 * <p>Beyond a head start, it gets a small share of what exploring must cost: the processor time that exploring has
 * taken so far, or the least time for the states already known to exist. So a loser costs little, and a composition
 * that is far ahead of any exploration is never held back.
 */
final class Pace {
    /** No thread explores much faster than this. */
    static final double MIN_NANOS_PER_STATE = 100;

    private static final double SHARE = 0.1;
    private static final long INSTALMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Exploration begins by then in any case, since it is what finds a model to be unbounded. */
    private static final double MAX_ALONE_NANOS = 30e9;

    private final HeadStarts headStarts;
    private final long maxHeadStartNanos;
    private long headStartNanos;
    private long composedNanos;
    private double exploredNanos;
    private double expectedNanos;

    Pace(HeadStarts headStarts, Optional<Forecast> forecast) {
        this.headStarts = headStarts;
        boolean lostBefore = forecast.filter(past -> !past.composed()).isPresent();
        maxHeadStartNanos = lostBefore ? HeadStarts.MAX_NANOS / 8 : HeadStarts.MAX_NANOS;
        headStartNanos = forecast.filter(Forecast::composed)
                .map(past -> (long) Math.min(2e6 * past.millis(), past.states() * MIN_NANOS_PER_STATE))
                .orElse(0L);
    }

    void composed(long nanos, long statesKnown) {
        composedNanos += nanos;
        expectedNanos = Math.max(expectedNanos, statesKnown * MIN_NANOS_PER_STATE);
        long wanted = Math.min(composedNanos + INSTALMENT_NANOS, maxHeadStartNanos) - headStartNanos;
        if (wanted > 0) {
            headStartNanos += headStarts.withdraw(wanted);
        }
    }

    void explored(long nanos, int threads) {
        exploredNanos += (double) nanos * threads;
    }

    /** Whether an exploration on this many threads may still be put off. */
    boolean mayComposeAlone(int threads) {
        return composedNanos <= Math.min(headStartNanos + SHARE * expectedNanos / threads, MAX_ALONE_NANOS);
    }

    boolean mayCompose() {
        return composedNanos <= headStartNanos + SHARE * Math.max(expectedNanos, exploredNanos);
    }
}
