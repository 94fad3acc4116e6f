package org.reachline.compose.diagram;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** A node under construction. It takes edges in any order, and queues the values whose child has grown. */
final class NodeBuilder {
    static final int NO_VALUE = -1;

    /** In a {@link ClosedImage}, the value whose child the next open builder is to add to. */
    int awaited;

    private final Forest forest;
    private int[] children = new int[0];
    private long[] present = new long[0];
    private long[] grown = new long[0];
    private int lowWord = Integer.MAX_VALUE;
    private int highWord = -1;
    private int width;
    private int cursor;
    private int grownCount;

    NodeBuilder(Forest forest) {
        this.forest = forest;
    }

    int width() {
        return width;
    }

    int child(int value) {
        return value < children.length ? children[value] : Forest.EMPTY;
    }

    IntStream children() {
        return Arrays.stream(children).filter(child -> child != Forest.EMPTY);
    }

    void copyTo(NodeBuilder other) {
        for (int value = 0; value < children.length; value++) {
            other.add(value, children[value]);
        }
    }

    /** Gives a value a child that is not empty, in place of the one it has. */
    void replace(int value, int set) {
        if (child(value) == Forest.EMPTY) {
            add(value, set);
        } else {
            children[value] = set;
        }
    }

    void replaceAll(IntUnaryOperator replacement) {
        Arrays.setAll(children, value -> replacement.applyAsInt(children[value]));
    }

    /** Unites a set with the value's child, and returns whether that grew. */
    boolean add(int value, int set) {
        if (set == Forest.EMPTY) {
            return false;
        }
        if (value >= children.length) {
            grow(value);
        }
        int before = children[value];
        if (before == Forest.EMPTY) {
            int word = value >>> 6;
            present[word] |= 1L << value;
            lowWord = Math.min(lowWord, word);
            highWord = Math.max(highWord, word);
            width++;
            children[value] = set;
            return true;
        }
        children[value] = forest.union(before, set);
        return children[value] != before;
    }

    /** Queues a value that has a child. */
    void enqueue(int value) {
        if ((grown[value >>> 6] & (1L << value)) == 0) {
            grown[value >>> 6] |= 1L << value;
            grownCount++;
        }
    }

    /** Takes the next queued value, sweeping upward and then starting again from below. */
    int dequeue() {
        if (grownCount == 0) {
            cursor = 0;
            return NO_VALUE;
        }
        int word = cursor >>> 6;
        long bits = grown[word] & (-2L << cursor);
        while (bits == 0) {
            word = word >= highWord ? lowWord : Math.max(word + 1, lowWord);
            bits = grown[word];
        }
        cursor = (word << 6) + Long.numberOfTrailingZeros(bits);
        grown[word] &= ~(1L << cursor);
        grownCount--;
        return cursor;
    }

    /** Writes the edges by ascending value, forgets them, and returns where they end. */
    int drainTo(long[] edges, int start) {
        int end = start;
        for (int word = lowWord; word <= highWord; word++) {
            for (long bits = present[word]; bits != 0; bits &= bits - 1) {
                int value = (word << 6) + Long.numberOfTrailingZeros(bits);
                edges[end++] = Edges.of(value, children[value]);
                children[value] = Forest.EMPTY;
            }
            present[word] = 0;
        }
        lowWord = Integer.MAX_VALUE;
        highWord = -1;
        width = 0;
        return end;
    }

    /** Forgets all edges and queued values. */
    void clear() {
        drainTo(new long[width], 0);
        Arrays.fill(grown, 0);
        grownCount = 0;
        cursor = 0;
    }

    private void grow(int value) {
        int words = value / Long.SIZE * 2 + 1;
        children = forest.meter.resize(children, words * Long.SIZE);
        present = Arrays.copyOf(present, words);
        grown = Arrays.copyOf(grown, words);
    }
}
