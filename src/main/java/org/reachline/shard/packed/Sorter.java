package org.reachline.shard.packed;

import java.util.Arrays;

/** Gathers states in numbered buffers. One thread uses it. */
final class Sorter {
    private static final int FIRST_STATES = 16;

    private final int words;
    private final long[][] buffers;
    private final int[] lengths;

    /** Receives the states of a buffer, which it may overwrite but not keep. */
    @FunctionalInterface
    interface Receiver {
        void accept(int buffer, long[] states, int count);
    }

    Sorter(int words, int bufferCount) {
        this.words = words;
        buffers = new long[bufferCount][0];
        lengths = new int[bufferCount];
    }

    /** Adds the state whose first word is {@code states[offset]}. */
    void add(int index, long[] states, int offset) {
        long[] buffer = buffers[index];
        int length = lengths[index];
        if (length == buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(FIRST_STATES * words, 2 * length));
            buffers[index] = buffer;
        }
        buffer[length] = states[offset];
        for (int word = 1; word < words; word++) {
            buffer[length + word] = states[offset + word];
        }
        lengths[index] = length + words;
    }

    /** Moves a buffer's states to the front of an array, and returns how many they are. */
    int take(int index, long[] states) {
        int length = lengths[index];
        lengths[index] = 0;
        System.arraycopy(buffers[index], 0, states, 0, length);
        return length / words;
    }

    /** Empties all buffers, and frees those that have grown past a length. */
    void drain(int mostWordsKept, Receiver receiver) {
        for (int index = 0; index < lengths.length; index++) {
            if (lengths[index] > 0) {
                receiver.accept(index, buffers[index], lengths[index] / words);
                lengths[index] = 0;
                if (buffers[index].length > mostWordsKept) {
                    buffers[index] = new long[0];
                }
            }
        }
    }
}
