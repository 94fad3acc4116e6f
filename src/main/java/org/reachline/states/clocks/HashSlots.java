package org.reachline.states.clocks;

import org.reachline.platform.memory.MemoryAccount;

/** Open hash tables with linear probing, in which a slot is 0, or a hash in its high half and a value in its low. */
public final class HashSlots {
    private HashSlots() {}

    public static long content(int hash, int value) {
        return (long) hash << Integer.SIZE | value;
    }

    public static int hashOf(long content) {
        return (int) (content >>> Integer.SIZE);
    }

    /** Returns the first value that has this hash, or 0. */
    public static int firstValue(long[] slots, int hash) {
        int mask = slots.length - 1;
        int slot = hash & mask;
        while (slots[slot] != 0 && hashOf(slots[slot]) != hash) {
            slot = slot + 1 & mask;
        }
        return (int) slots[slot];
    }

    /** Reads the slots at which the searches for some hashes begin, for a {@link Prefetch}. */
    public static int readHomes(long[] slots, int[] hashes, int count) {
        int read = 0;
        for (int index = 0; index < count; index++) {
            read += (int) slots[hashes[index] & slots.length - 1];
        }
        return read;
    }

    /** The table has room. */
    private static void add(long[] slots, long content) {
        int mask = slots.length - 1;
        int slot = hashOf(content) & mask;
        while (slots[slot] != 0) {
            slot = slot + 1 & mask;
        }
        slots[slot] = content;
    }

    /** Returns a table of twice the length with the same contents, and frees the old one. */
    public static long[] doubled(long[] slots, MemoryAccount memory) {
        long[] larger = memory.newLongs(2L * slots.length);
        for (long content : slots) {
            if (content != 0) {
                add(larger, content);
            }
        }
        memory.free(slots);
        return larger;
    }
}
