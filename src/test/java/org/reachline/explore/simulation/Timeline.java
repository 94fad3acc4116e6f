package org.reachline.explore.simulation;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Simulated time: events run in order of their due time, and then in the order they were added. */
final class Timeline {
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::sequence));
    private final SplittableRandom random;
    private long nowNanos;
    private long added;

    Timeline(SplittableRandom random) {
        this.random = random;
    }

    long nowNanos() {
        return nowNanos;
    }

    long added() {
        return added;
    }

    /** Draws a delay of up to this many milliseconds, with short ones far more likely. */
    long delayNanos(int maxMillis) {
        return (long) (Math.pow(random.nextDouble(), 4) * maxMillis * 1e6) + 10_000;
    }

    void after(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, added++, action));
    }

    /** Runs events until the condition holds, none is left, or the time is up. */
    void runUntil(BooleanSupplier condition, Duration limit) {
        long endNanos = nowNanos + limit.toNanos();
        while (!condition.getAsBoolean() && !events.isEmpty() && events.peek().dueNanos() <= endNanos) {
            Event event = events.remove();
            nowNanos = event.dueNanos();
            event.action().run();
        }
    }

    private record Event(long dueNanos, long sequence, Runnable action) {}
}
