package org.reachline.cluster.node;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** A clock that jumps from one event to the next, and the one source of chance. */
final class SimulatedTime {
    private record Event(long atMillis, long sequence, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMillis).thenComparingLong(Event::sequence));
    final SplittableRandom random;
    private long nowMillis;
    private long scheduled;
    private long steps;

    SimulatedTime(long seed) {
        random = new SplittableRandom(seed);
    }

    long nowMillis() {
        return nowMillis;
    }

    /** Counts the events so far, which tells apart those of one millisecond. */
    long steps() {
        return steps;
    }

    void after(long millis, Runnable action) {
        events.add(new Event(nowMillis + millis, scheduled++, action));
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
        long endMillis = nowMillis + limitMillis;
        while (!done.getAsBoolean()) {
            if (events.isEmpty() || events.peek().atMillis() > endMillis) {
                nowMillis = endMillis;
                return false;
            }
            Event event = events.remove();
            nowMillis = event.atMillis();
            steps++;
            event.action().run();
        }
        return true;
    }
}
