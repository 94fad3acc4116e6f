package org.reachline.states.encoding.kernel;

import org.reachline.platform.failure.NoVerdictException;

/**
 * Some packed states of one configuration, with what a kernel found out about each. Each word has a column of its own,
 * so that tight loops can run down it. One thread uses it at a time.
 */
public final class StateBlock {
    public static final int CAPACITY = 256;

    /** The most edges that may leave one state. */
    public static final int MAX_EDGES = 1 << 24;

    private final long[][] columns;
    private final int[] origins = new int[CAPACITY];
    private final int[] edges = new int[CAPACITY];
    private final int limit;
    private int size;

    public StateBlock(int words) {
        this(words, CAPACITY);
    }

    /** Makes a block that is full with fewer states than it could hold. */
    StateBlock(int words, int limit) {
        this.limit = limit;
        columns = new long[words][CAPACITY];
    }

    /** Throws {@link NoVerdictException} if one state has too many edges. */
    public static void checkEdges(long edges) {
        if (edges > MAX_EDGES) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.OVER_BUDGET,
                    "more than " + MAX_EDGES + " edges leave one state: use fewer concurrent transitions");
        }
    }

    public int words() {
        return columns.length;
    }

    public int size() {
        return size;
    }

    public void setSize(int size) {
        this.size = size;
    }

    /** Returns one word of each state. */
    public long[] column(int word) {
        return columns[word];
    }

    public long read(Slot slot, int index) {
        return (columns[slot.word()][index] >>> slot.shift()) & slot.mask();
    }

    /** Copies a state's words to {@code states[start]} and on. */
    public void copy(int index, long[] states, int start) {
        states[start] = columns[0][index];
        for (int word = 1; word < columns.length; word++) {
            states[start + word] = columns[word][index];
        }
    }

    /** Returns, for each state, the number of steps that leave it. */
    public int[] edges() {
        return edges;
    }

    /** Returns, for each state, its index where it came from. */
    int[] origins() {
        return origins;
    }

    /** Takes the states of a block of no more words. */
    public void copyFrom(StateBlock other) {
        size = other.size;
        for (int word = 0; word < other.columns.length; word++) {
            System.arraycopy(other.columns[word], 0, columns[word], 0, size);
        }
    }

    /** Returns how many more states it takes. */
    int room() {
        return limit - size;
    }

    /** Appends the states of an array from one index up to another. */
    void add(long[] states, int from, int to) {
        int words = columns.length;
        int offset = size - from;
        for (int word = 0; word < words; word++) {
            long[] column = columns[word];
            for (int index = from; index < to; index++) {
                column[offset + index] = states[index * words + word];
            }
        }
        for (int index = from; index < to; index++) {
            origins[offset + index] = index;
        }
        size += to - from;
    }
}
