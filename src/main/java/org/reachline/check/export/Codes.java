package org.reachline.check.export;

import java.util.Arrays;

/** A growing list of packed states of any lengths, in one array. One thread uses it at a time. */
final class Codes {
    private long[] words = new long[16];
    private int[] starts = new int[16];
    private int size;

    int size() {
        return size;
    }

    long bytes() {
        return (long) words.length * Long.BYTES + (long) starts.length * Integer.BYTES;
    }

    long[] words() {
        return words;
    }

    /** Returns where a code starts in {@link #words()}, which is where the one before it ends. */
    int start(int index) {
        return starts[index];
    }

    void add(long[] source, int from, int to) {
        int end = Math.addExact(starts[size], to - from);
        if (end > words.length) {
            words = Arrays.copyOf(words, Math.addExact(end, end / 2));
        }
        if (size + 1 == starts.length) {
            starts = Arrays.copyOf(starts, Math.multiplyExact(size, 2));
        }
        for (int word = from; word < to; word++) {
            words[end - to + word] = source[word];
        }
        starts[++size] = end;
    }

    void add(Codes other, int index) {
        add(other.words, other.starts[index], other.starts[index + 1]);
    }

    boolean same(int index, Codes other, int otherIndex) {
        int start = starts[index];
        int otherStart = other.starts[otherIndex];
        int length = starts[index + 1] - start;
        boolean same = length == other.starts[otherIndex + 1] - otherStart;
        for (int word = 0; same && word < length; word++) {
            same = words[start + word] == other.words[otherStart + word];
        }
        return same;
    }

    int hash(int index) {
        long hash = 0;
        for (int word = starts[index]; word < starts[index + 1]; word++) {
            hash = (hash ^ words[word]) * 0x9E3779B97F4A7C15L;
            hash = (hash ^ hash >>> Integer.SIZE) * 0xD6E8FEB86659FD93L;
        }
        return (int) (hash >>> Integer.SIZE);
    }

    /** Gives back the room that was kept for growth. */
    void trim() {
        words = Arrays.copyOf(words, starts[size]);
        starts = Arrays.copyOf(starts, size + 1);
    }
}
