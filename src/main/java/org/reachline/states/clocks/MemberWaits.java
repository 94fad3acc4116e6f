package org.reachline.states.clocks;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;
import static org.reachline.states.clocks.Sets.UNIT;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;

/** Does as {@link BackwardElapse}, but member by member, in a time that does not depend on the waits. It is used once. */
final class MemberWaits {
    private static final long NONE = -1;

    private final NodeStore store;
    private final EntryStack stack;
    private final int goal;
    private final WaitRule rule;
    private final long shortest;
    private final boolean timed;
    private final WaitEffect waits;
    private final long[] member;
    private final long[] stops;

    MemberWaits(
            NodeStore store,
            EntryStack stack,
            int goal,
            WaitRule rule,
            long[] stops,
            boolean mustWait,
            WaitEffect waits) {
        this.waits = waits;
        this.store = store;
        this.stack = stack;
        this.goal = goal;
        this.rule = rule;
        shortest = mustWait ? 1 : 0;
        timed = store.depth(goal) > stops.length;
        member = new long[stops.length];
        this.stops = stops;
    }

    /** The set lies below the member's values on the levels above. */
    int select(int set, int level) {
        if (set <= UNIT) {
            return set == EMPTY ? EMPTY : judge();
        }
        int base = stack.top;
        for (long value = 0, end = end(store.lastEntry(set)); value < end; ) {
            long entry = store.entryAt(set, value);
            for (; child(entry) != EMPTY && value < end(entry); value++) {
                member[level] = value;
                stack.put(base, value, value + 1, select(child(entry), level + 1));
            }
            value = end(entry);
        }
        return store.make(stack, base);
    }

    private int judge() {
        long untilStopped = 0;
        for (int level = 0; level < member.length; level++) {
            untilStopped = Math.max(untilStopped, stops[level] - member[level]);
        }
        long due = firstDue(rule, 0, 0, untilStopped);
        long time = longestTime(goal, 0, shortest, due == NONE ? untilStopped : due);
        return time == NONE ? EMPTY : timed ? store.upTo(stack, time) : UNIT;
    }

    /** Returns the least of some waits after which time stands still, as far as the levels from one on tell. */
    private long firstDue(WaitRule at, int level, long from, long to) {
        long due = NONE;
        for (int span = 0; at != WaitRule.END && due == NONE && span < at.ends.length; span++) {
            long low = Math.max(from, waitUntil(level, span == 0 ? 0 : at.ends[span - 1]));
            long high = Math.min(to, waitUntil(level, at.ends[span]) - 1);
            WaitRule below = at.below[span];
            due = low > high ? NONE : below == null ? low : firstDue(below, level + 1, low, high);
        }
        return due;
    }

    /** Returns the most that one of some waits makes of the goal's time after it. If the goal has no times, any will do. */
    private long longestTime(int set, int level, long from, long to) {
        if (set == EMPTY || from > to) {
            return NONE;
        }
        if (level == member.length) {
            return timed ? Math.max(NONE, end(store.lastEntry(set)) - 1 + (waits == WaitEffect.ADDS ? to : -from)) : to;
        }
        long longest = NONE;
        for (long wait = from; wait <= to && (timed || longest == NONE); ) {
            long entry = store.entryAt(set, Math.min(member[level] + wait, stops[level]));
            long last = Math.min(to, waitUntil(level, end(entry)) - 1);
            longest = Math.max(longest, longestTime(child(entry), level + 1, wait, last));
            wait = last + 1;
        }
        return longest;
    }

    /** Returns the wait, perhaps negative, after which a level has a value. */
    private long waitUntil(int level, long value) {
        return value > stops[level] ? INFINITY : value - member[level];
    }
}
