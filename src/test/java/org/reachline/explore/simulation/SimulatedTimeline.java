package org.reachline.explore.simulation;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.reachline.testing.EventClock;

/** Simulated time in nanoseconds, with random delays. */
final class SimulatedTimeline {
    private final EventClock clock = new EventClock();
    private final SplittableRandom random;

    SimulatedTimeline(SplittableRandom random) {
        this.random = random;
    }

    long nowNanos() {
        return clock.now();
    }

    long added() {
        return clock.added();
    }

    /** Draws a delay of up to this many milliseconds, with short ones far more likely. */
    long delayNanos(int maxMillis) {
        return (long) (Math.pow(random.nextDouble(), 4) * maxMillis * 1e6) + 10_000;
    }

    void after(long delayNanos, Runnable action) {
        clock.after(delayNanos, action);
    }

    /** Runs events until the condition holds, none is left, or the time is up. */
    void runUntil(BooleanSupplier condition, Duration limit) {
        clock.runUntil(condition, clock.now() + limit.toNanos());
    }
}
