package org.reachline.states.clocks;

import org.jspecify.annotations.Nullable;

/**
 * Where time may pass: a decision diagram over the levels of a set, from this level down. Immutable, and valid only for
 * the {@link DiagramSets} that made it.
 */
public final class WaitRule {
    /** Lies below the last level. */
    static final WaitRule END = new WaitRule(0, 0, new long[] {Sets.INFINITY}, new WaitRule[1], new Activity[0]);

    final int id;

    /** The value at which this level's clock stops. */
    final long stop;

    /** Divides this level's values into spans, by their exclusive ends. */
    final long[] ends;

    /** For each span, the rule for the levels below, or null if time stands still. */
    final @Nullable WaitRule[] below;

    /** Where something may happen once the levels above have stopped. There are none if every moment counts. */
    final Activity[] activities;

    /** Time passes below the first value, stands still from there to the second, and so needs no search of the spans. */
    final long firstDue;

    final long simpleEnd;

    WaitRule(int id, long stop, long[] ends, @Nullable WaitRule[] below, Activity[] activities) {
        this.id = id;
        this.stop = stop;
        this.ends = ends;
        this.below = below;
        this.activities = activities;
        firstDue = below[0] == null ? 0 : ends[0];
        simpleEnd = below[0] != null && below.length > 1 && below[1] == null ? ends[1] : ends[0];
    }
}
