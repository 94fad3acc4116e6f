package org.reachline.clocks;

/**
 * How sets and the entries of their nodes are written as numbers.
 *
 * <p>A set is {@link #EMPTY}, {@link #UNIT}, a leaf, or the address of a node. A leaf is a last level of one short
 * interval, held in the reference itself. A node's entries divide its level's values from 0 upward: each has the end of
 * its interval, exclusive, and the set below it. All values past the last entry have the empty set.
 */
public final class Sets {
    public static final int EMPTY = 0;

    /** The set with no levels and one member. */
    public static final int UNIT = 1;

    /** Lies beyond every clock value and every wait. */
    public static final long INFINITY = 0xFFFF_FFFFL;

    /** Every leaf is at least this, and every address is less. */
    static final int LEAF = 1 << 30;

    /** Stands for the entries past a node's last. */
    static final long REST = entry(INFINITY, EMPTY);

    private static final int LEAF_BITS = 15;
    static final int LARGEST_IN_LEAF = (1 << LEAF_BITS) - 1;

    private Sets() {}

    /** Both bounds are inclusive, and at most {@link #LARGEST_IN_LEAF}. */
    static int leaf(int low, int high) {
        return LEAF | low << LEAF_BITS | high;
    }

    static int low(int leaf) {
        return leaf >> LEAF_BITS & LARGEST_IN_LEAF;
    }

    static int high(int leaf) {
        return leaf & LARGEST_IN_LEAF;
    }

    /**
     * Writes an entry after the one at {@code last}, or over it if they have the same child, and returns where. It takes no
     * branch, since the processor could not guess it.
     */
    static int append(long[] entries, int last, long end, int child) {
        int at = last + (-(child(entries[last]) ^ child) >>> 31);
        entries[at] = entry(end, child);
        return at;
    }

    static long entry(long end, int child) {
        return end << Integer.SIZE | child;
    }

    static long end(long entry) {
        return entry >>> Integer.SIZE;
    }

    static int child(long entry) {
        return (int) entry;
    }
}
