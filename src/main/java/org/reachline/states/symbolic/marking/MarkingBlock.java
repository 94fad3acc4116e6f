package org.reachline.states.symbolic.marking;

/**
 * A few packed markings of one configuration, which a {@link Condition} judges together. Each has a bit of a long, from the
 * lowest on. One thread uses it at a time.
 */
public final class MarkingBlock {
    public static final int CAPACITY = Long.SIZE;

    /** Holds the words of all the markings, each from its start. */
    public int[] markings = {};

    public final int[] starts = new int[CAPACITY];

    /** Is at least 1 when it is judged. */
    public int size;

    final long[] sums = new long[CAPACITY];

    long all() {
        return -1L >>> -size;
    }
}
