package org.reachline.explore.worker;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.reachline.explore.group.Ownership;
import org.reachline.explore.message.Layout;
import org.reachline.explore.table.Shape;

/** Sorts states into one buffer for each owner. Used by one thread. */
final class Sorter {
    private final Ownership ownership;
    private final int words;
    private final long[][] buffers;
    private final int[] lengths;

    Sorter(Shape shape, Layout layout, Ownership ownership) {
        this.ownership = ownership;
        words = shape.words();
        buffers = new long[layout.owners()][0];
        lengths = new int[layout.owners()];
    }

    /** Adds the states of index {@code from} up to {@code to}. */
    void add(long[] states, int from, int to) {
        for (int offset = from * words; offset < to * words; offset += words) {
            int owner = ownership.ownerOf(states, offset);
            long[] buffer = buffers[owner];
            int length = lengths[owner];
            if (length == buffer.length) {
                buffer = Arrays.copyOf(buffer, Math.max(16 * words, 2 * length));
                buffers[owner] = buffer;
            }
            buffer[length] = states[offset];
            for (int word = 1; word < words; word++) {
                buffer[length + word] = states[offset + word];
            }
            lengths[owner] = length + words;
        }
    }

    /** Returns the words in the fullest buffer. */
    int fullestWords() {
        int fullest = 0;
        for (int length : lengths) {
            fullest = Math.max(fullest, length);
        }
        return fullest;
    }

    /** Returns the states in all buffers. */
    long states() {
        return IntStream.of(lengths).asLongStream().sum() / words;
    }

    long[] statesOf(int owner) {
        return buffers[owner];
    }

    /** Empties an owner's buffer, and returns how many states it held. They stay in place until more are added. */
    int take(int owner) {
        if (owner >= lengths.length) {
            return 0;
        }
        int count = lengths[owner] / words;
        lengths[owner] = 0;
        return count;
    }
}
