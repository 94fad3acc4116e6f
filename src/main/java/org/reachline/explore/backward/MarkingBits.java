package org.reachline.explore.backward;

import org.reachline.platform.memory.MemoryAccount;

/** A bit for each marking, whose room is taken from an account. One thread uses it at a time. */
final class MarkingBits {
    final long[] words;
    private final MemoryAccount memory;

    MarkingBits(int markings, MemoryAccount memory) {
        this.memory = memory;
        words = memory.newLongs(markings / Long.SIZE + 1L);
    }

    boolean get(int marking) {
        return (words[marking >> 6] >>> marking & 1) != 0;
    }

    void set(int marking) {
        words[marking >> 6] |= 1L << marking;
    }

    void clear(int marking) {
        words[marking >> 6] &= ~(1L << marking);
    }

    /** Returns the first set bit from one on, or {@link Integer#MAX_VALUE}. */
    int nextFrom(int marking) {
        int word = marking >> 6;
        long bits = word < words.length ? words[word] & -1L << marking : 0;
        while (bits == 0 && ++word < words.length) {
            bits = words[word];
        }
        return bits == 0 ? Integer.MAX_VALUE : word * Long.SIZE + Long.numberOfTrailingZeros(bits);
    }

    void free() {
        memory.free(words);
    }
}
