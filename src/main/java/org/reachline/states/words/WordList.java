package org.reachline.states.words;

import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;

/** Some words, in columns. One thread uses it at a time. */
public final class WordList {
    private static final int MOST_JOINING_BITS = 16;

    /** For each part of the keys, that part of every word. */
    public long[][] keys = {{}};

    public int[] masks = {};
    public int size;

    private final MemoryAccount memory;

    /** By a hash of a key, where it may be in the list. */
    private int[] recent = {};

    public WordList(MemoryAccount memory) {
        this.memory = memory;
    }

    /** Makes room for some more words, whose keys have so many parts. */
    public void makeRoom(int parts, long more) {
        if (more > masks.length - size || parts > keys.length) {
            grow(parts, more);
        }
    }

    /** Returns a hash of a word's key, whose high bits are the best. */
    public long hash(int word, int parts) {
        long hash = keys[0][word];
        for (int part = 1; part < parts; part++) {
            hash = mix(hash) + keys[part][word];
        }
        return mix(hash);
    }

    /** Returns the {@link #hash} of a key of one part. */
    public static long mix(long key) {
        return (key ^ key >>> 29) * 0xBF58476D1CE4E5B9L;
    }

    public long states(int from, int to) {
        long states = 0;
        for (int word = from; word < to; word++) {
            states += Integer.bitCount(masks[word]);
        }
        return states;
    }

    /** Joins the words from one on that have equal keys, as far as a small table remembers them. */
    public void join(int from, int parts) {
        if (size - from < 2 || parts > 1) {
            return;
        }
        int bits = Math.min(MOST_JOINING_BITS, Integer.SIZE + 2 - Integer.numberOfLeadingZeros(size - from));
        if (recent.length < 1 << bits) {
            recent = memory.resize(recent, 1L << bits);
        }
        long[] first = keys[0];
        int[] masks = this.masks;
        int[] recent = this.recent;
        int end = size;
        for (int word = from; word < end; word++) {
            long key = first[word];
            int slot = (int) (mix(key) >>> (Long.SIZE - bits));
            // The processor could not guess a branch here. A stale slot leads to another key, or to this word.
            int other = Math.min(word, from + recent[slot]);
            recent[slot] = word - from;
            long difference = first[other] ^ key;
            int taken = masks[other] & ~(int) ((difference | -difference) >> 63);
            masks[other] ^= taken;
            masks[word] |= taken;
        }
        int kept = from;
        for (int word = from; word < end; word++) {
            int mask = masks[word];
            first[kept] = first[word];
            masks[kept] = mask;
            kept += (mask | -mask) >>> 31;
        }
        size = kept;
    }

    private void grow(int parts, long more) {
        long capacity = more > masks.length - size ? Math.max(size + more, 2L * masks.length) : masks.length;
        masks = memory.resize(masks, capacity);
        keys = Arrays.copyOf(keys, Math.max(parts, keys.length));
        for (int part = 0; part < keys.length; part++) {
            keys[part] = keys[part] == null ? memory.newLongs(capacity) : memory.resize(keys[part], capacity);
        }
    }
}
