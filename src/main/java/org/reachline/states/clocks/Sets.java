package org.reachline.states.clocks;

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
        int at = last + differ(child(entries[last]), child);
        entries[at] = entry(end, child);
        return at;
    }

    /**
     * Appends some entries of a node, and returns the index of the last. A merge with an entry that ends at
     * {@link #INFINITY} also uses up {@link #REST}, so {@code from} may lie past the limit.
     */
    static int appendAll(long[] entries, int last, long[] words, int from, int limit) {
        if (from >= limit) {
            return last;
        }
        int at = append(entries, last, end(words[from]), child(words[from]));
        for (int index = from + 1; index < limit; index++) {
            entries[++at] = words[index];
        }
        return at;
    }

    /** Returns 1 if they do, or else 0. */
    static int differ(int one, int other) {
        return (one - other | other - one) >>> 31;
    }

    /** Returns the leaf with the entries from {@code first} to {@code last}, or the empty set if they need a node. */
    static int asLeaf(long[] entries, int first, int last) {
        long entry = entries[last];
        return child(entry) == UNIT && last - first < 2 && end(entry) <= LARGEST_IN_LEAF + 1
                ? leaf(last == first ? 0 : (int) end(entries[first]), (int) end(entry) - 1)
                : EMPTY;
    }

    /** Returns the union of two leaves and the part that is new, or a negative number if one of those is no interval. */
    static long addLeaf(int known, int offered) {
        int below = (low(offered) - low(known)) >> 31;
        int above = (high(known) - high(offered)) >> 31;
        int apart = high(known) + 1 - low(offered) | high(offered) + 1 - low(known);
        int fresh = (leaf(low(offered), low(known) - 1) & below) | (leaf(high(known) + 1, high(offered)) & above);
        int union = leaf(Math.min(low(known), low(offered)), Math.max(high(known), high(offered)));
        return ClockSets.pair(union, fresh) | (((below & above) | apart) >> 31);
    }

    static long entry(long end, int child) {
        return end << Integer.SIZE | Integer.toUnsignedLong(child);
    }

    static long end(long entry) {
        return entry >>> Integer.SIZE;
    }

    static int child(long entry) {
        return (int) entry;
    }
}
