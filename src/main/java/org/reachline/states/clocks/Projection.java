package org.reachline.states.clocks;

import org.jspecify.annotations.Nullable;

/**
 * What happens to the levels of a set in no time: a list with one instruction for each level, from the top. Levels
 * below its end stay as they are. Immutable, and valid only for the {@link DiagramSets} that made it.
 */
public final class Projection {
    /** Leaves a set as it is. */
    public static final Projection IDENTITY = new Projection(0, Kind.KEEP, Interval.ALL, Sets.INFINITY, null);

    final int id;
    final Kind kind;
    final long low;
    final long high;
    final long cap;
    final Projection next;

    /** Whether it turns a leaf into a leaf, or drops it. */
    final boolean fitsLeaf;

    // The bounds as far as they matter to a leaf.
    private final int leafLow;
    private final int leafHigh;
    private final int leafCap;

    enum Kind {
        /** Keeps the values in the guard, with those above the cap lowered to it. */
        KEEP,
        /** Keeps the members whose value is in the guard, and removes the level. */
        DROP,
        /** Keeps the level, and hands each value down to a {@link #PASTE}. */
        COPY,
        /** Inserts a level with the value that was handed down, or with 0 if none was. */
        PASTE
    }

    record Description(Kind kind, Interval guard, long cap, Projection next) {}

    Projection(int id, Kind kind, Interval guard, long cap, @Nullable Projection next) {
        this.id = id;
        this.kind = kind;
        low = guard.low();
        high = guard.high();
        this.cap = cap;
        this.next = next == null ? this : next;
        fitsLeaf = this.next.id == 0 && (kind == Kind.KEEP || kind == Kind.DROP);
        leafLow = (int) Math.min(low, Sets.LARGEST_IN_LEAF + 1);
        leafHigh = (int) Math.min(high, Sets.LARGEST_IN_LEAF);
        leafCap = (int) Math.min(cap, Sets.LARGEST_IN_LEAF);
    }

    /** It {@link #fitsLeaf}. */
    int applyToLeaf(int leaf) {
        int least = Math.max(Sets.low(leaf), leafLow);
        int most = Math.min(Sets.high(leaf), leafHigh);
        int image = kind == Kind.DROP ? Sets.UNIT : Sets.leaf(Math.min(least, leafCap), Math.min(most, leafCap));
        return image & ~((most - least) >> 31);
    }
}
