package org.reachline.testing;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time, in any unit: events run in order of their due time, and then in the order they were added. */
public final class EventClock {
    private record Event(long due, long sequence, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::due).thenComparingLong(Event::sequence));
    private long now;
    private long added;

    public long now() {
        return now;
    }

    public long added() {
        return added;
    }

    /** Counts the events that have begun. */
    public long begun() {
        return added - events.size();
    }

    public void after(long delay, Runnable action) {
        events.add(new Event(now + delay, added++, action));
    }

    /** Runs events until the condition holds, and tells whether it did before the clock reached the given time. */
    public boolean runUntil(BooleanSupplier condition, long end) {
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().due() > end) {
                return false;
            }
            Event event = events.remove();
            now = event.due();
            event.action().run();
        }
        return true;
    }

    /** Moves on to a time before which nothing is due. */
    public void skipTo(long time) {
        now = time;
    }
}
