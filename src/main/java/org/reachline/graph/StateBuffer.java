package org.reachline.graph;

import java.util.Arrays;

/** A growing run of packed states that hot loops write straight into. One thread uses it at a time. */
public final class StateBuffer {
    private static final int FULL_WORDS = 1 << 13;

    private long[] words = new long[64];
    private int length;

    /** Returns the backing array, with room for this many words after {@link #length()}. */
    public long[] reserve(int moreWords) {
        if (moreWords > words.length - length) {
            words = Arrays.copyOf(words, Math.max(Math.addExact(length, moreWords), 2 * words.length));
        }
        return words;
    }

    public long[] words() {
        return words;
    }

    /** Returns the number of words in use. */
    public int length() {
        return length;
    }

    public void setLength(int length) {
        this.length = length;
    }

    /** Whether it holds as much as stays in the processor's cache. */
    public boolean full() {
        return length >= FULL_WORDS;
    }
}
