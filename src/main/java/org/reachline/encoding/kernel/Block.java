package org.reachline.encoding.kernel;

import org.reachline.task.NoVerdictException;

/**
 * Up to 64 packed states of one configuration, so that a set of them is one long and loops can run down columns, with
 * what a kernel found out about each. One thread uses it at a time.
 */
public final class Block {
    public static final int CAPACITY = Long.SIZE;

    /** The most edges that may leave one state. */
    public static final int MAX_EDGES = 1 << 24;

    private final int words;
    private final long[] states;
    private final int[] origins = new int[CAPACITY];
    private final int[] edges = new int[CAPACITY];
    private final long[] horizons = new long[CAPACITY];
    private int size;

    public Block(int words) {
        this.words = words;
        states = new long[CAPACITY * words];
    }

    /** Throws {@link NoVerdictException} if one state has too many edges. */
    public static void checkEdges(long edges) {
        if (edges > MAX_EDGES) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.STATE_LIMIT,
                    "more than " + MAX_EDGES + " edges leave one state: narrow its time windows or use coarser units");
        }
    }

    public int words() {
        return words;
    }

    public int size() {
        return size;
    }

    /** Returns the states; the one of index {@code i} starts at {@code i * words()}. */
    public long[] states() {
        return states;
    }

    /** Returns, for each state, the number of steps that leave it. */
    public int[] edges() {
        return edges;
    }

    /** Returns, for each state, the wait after which a step is due. */
    public long[] horizons() {
        return horizons;
    }

    /** Returns the set of all its states. The block is not empty. */
    long all() {
        return -1L >>> (CAPACITY - size);
    }

    /** Returns the index that a state had in the array it came from. */
    int origin(int index) {
        return origins[index];
    }

    /** Appends the states of index {@code from} up to {@code to}. */
    void add(long[] source, int from, int to) {
        System.arraycopy(source, from * words, states, size * words, (to - from) * words);
        for (int index = from; index < to; index++) {
            origins[size++] = index;
        }
    }

    void clear() {
        size = 0;
    }
}
