package org.reachline.states.graph;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.Consumer;

/** A growing run of packed states that hot loops write straight into. One thread uses it at a time. */
public final class StateBuffer {
    private static final int FULL_WORDS = 1 << 13;
    private static final int CROWDED_WORDS = 1 << 20;

    private long[] words = new long[64];
    private int length;
    private long crowdedWords = CROWDED_WORDS;
    private long reliefWords = CROWDED_WORDS;
    private final Consumer<StateBuffer> relief;

    public StateBuffer() {
        this(_ -> {});
    }

    /** {@code relief} gets the buffer whenever very many different states lie in it, and may take them out. */
    public StateBuffer(Consumer<StateBuffer> relief) {
        this.relief = relief;
    }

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

    /**
     * Drops repeated states from the word {@code start} on, if very many lie there. The first of each stays, and so does
     * their order. Many steps may lead to one state, so this keeps the size near that of the different states.
     */
    public void thinIfCrowded(int start, int stateWords) {
        if (length - start >= crowdedWords) {
            thin(start, stateWords);
            crowdedWords = Math.max(crowdedWords, 2L * (length - start));
        }
    }

    /** Does the same for all states, which are finished, and hands them on if many are left. */
    public void relieveIfCrowded(int stateWords) {
        if (length >= reliefWords) {
            thin(0, stateWords);
            if (length > CROWDED_WORDS / 2) {
                relief.accept(this);
            }
            reliefWords = Math.max(CROWDED_WORDS, 2L * length);
        }
    }

    private void thin(int start, int stateWords) {
        // A slot has the end of a state that stays, or 0. The table is small beside the states, and takes only the
        // first.
        int[] ends = new int[Integer.highestOneBit((length - start) / stateWords / 2 + 2)];
        int room = ends.length / 2;
        int kept = start;
        for (int at = start; at < length; at += stateWords) {
            int slot = slotOf(ends, at, stateWords);
            if (ends[slot] == 0) {
                System.arraycopy(words, at, words, kept, stateWords);
                kept += stateWords;
                if (room > 0) {
                    room--;
                    ends[slot] = kept;
                }
            }
        }
        length = kept;
    }

    /** Returns the slot that has the state at a word, or else a free one. */
    private int slotOf(int[] ends, int at, int stateWords) {
        long hash = 0;
        for (int word = at; word < at + stateWords; word++) {
            hash = HashCommon.murmurHash3(hash + words[word]);
        }
        int slot = (int) hash & (ends.length - 1);
        while (ends[slot] != 0
                && !Arrays.equals(words, ends[slot] - stateWords, ends[slot], words, at, at + stateWords)) {
            slot = (slot + 1) & (ends.length - 1);
        }
        return slot;
    }

    /** Whether it holds as much as stays in the processor's cache. */
    public boolean full() {
        return length >= FULL_WORDS;
    }
}
