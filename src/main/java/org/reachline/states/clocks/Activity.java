package org.reachline.states.clocks;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Intervals for each level, from this one down, such that something can happen only while some level is in one of its
 * own or, if it {@link #needsAll}, while every level is. Time may jump over the other moments. Immutable.
 */
final class Activity {
    final int id;
    final boolean needsAll;
    /** Is null if the levels below do not matter. */
    final @Nullable Activity next;

    private final long[] lows;
    private final long[] highs;

    /** The intervals are sorted by their low ends. */
    record Description(
            List<Interval> intervals,
            boolean needsAll,
            @Nullable Activity next) {}

    Activity(int id, Description description) {
        this.id = id;
        needsAll = description.needsAll();
        next = description.next();
        lows = description.intervals().stream().mapToLong(Interval::low).toArray();
        highs = description.intervals().stream().mapToLong(Interval::high).toArray();
    }

    /** Returns the least wait that brings a value from {@code low} to {@code high} into an interval, or infinity. */
    long distance(long low, long high) {
        for (int index = 0; index < lows.length; index++) {
            if (highs[index] >= low) {
                return Math.max(0, lows[index] - high);
            }
        }
        return Sets.INFINITY;
    }
}
