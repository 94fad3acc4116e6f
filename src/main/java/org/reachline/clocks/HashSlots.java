package org.reachline.clocks;

import org.reachline.task.MemoryAccount;

/** Open hash tables with linear probing, in which a slot is 0, or a hash in its high half and a value in its low. */
public final class HashSlots {
    private HashSlots() {}

    /** Returns a table of twice the length with the same contents, and frees the old one. */
    public static long[] doubled(long[] slots, MemoryAccount memory) {
        long[] larger = memory.newLongs(2L * slots.length);
        int mask = larger.length - 1;
        for (long content : slots) {
            if (content != 0) {
                int slot = (int) (content >>> Integer.SIZE) & mask;
                while (larger[slot] != 0) {
                    slot = slot + 1 & mask;
                }
                larger[slot] = content;
            }
        }
        memory.free(slots);
        return larger;
    }
}
