package org.reachline.cluster.node;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.reachline.testing.EventClock;

/** A clock that jumps from one event to the next, and the one source of chance. */
final class SimulatedTime {
    private final EventClock clock = new EventClock();
    final SplittableRandom random;

    SimulatedTime(long seed) {
        random = new SplittableRandom(seed);
    }

    long nowMillis() {
        return clock.now();
    }

    /** Counts the events so far, which tells apart those of one millisecond. */
    long steps() {
        return clock.begun();
    }

    void after(long millis, Runnable action) {
        clock.after(millis, action);
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    void pass(long millis) {
        runUntil(() -> false, millis);
    }

    /** Runs until the condition holds, and tells whether it did within the limit. */
    boolean runUntil(BooleanSupplier done, long limitMillis) {
        long endMillis = clock.now() + limitMillis;
        boolean held = clock.runUntil(done, endMillis);
        if (!held) {
            clock.skipTo(endMillis);
        }
        return held;
    }
}
