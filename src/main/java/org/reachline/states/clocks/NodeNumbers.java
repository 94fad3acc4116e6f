package org.reachline.states.clocks;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Numbers the addresses of nodes from 1, in the order in which they are added. One thread uses it at a time.
 *
 * <p>A general map would wait for memory twice at each look-up. Here an address and its number share a long, and neighbouring
 * addresses, which mostly belong to one set, share a cache line.
 */
final class NodeNumbers {
    private static final int FEWEST_SLOTS = 16;

    /** The addresses that differ only in so many low bits lie together. */
    private static final int NEIGHBOUR_BITS = 5;

    /** A table is kept for its next use unless it was emptier than one in so many. */
    private static final int MOST_SLOTS_PER_NODE = 64;

    private final Prefetch prefetch = new Prefetch();
    private long[] slots = new long[FEWEST_SLOTS];
    private int size;

    int size() {
        return size;
    }

    /** Returns 0 for an address that has no number. */
    int of(int address) {
        return (int) slots[find(address)];
    }

    /** Gives the next number to an address that has none. */
    void add(int address) {
        put((long) address << Integer.SIZE | ++size);
        if (2 * size > slots.length) {
            long[] old = slots;
            slots = new long[2 * old.length];
            for (long entry : old) {
                if (entry != 0) {
                    put(entry);
                }
            }
        }
    }

    /** See {@link Prefetch}. */
    void prefetch(int address) {
        prefetch.use((int) slots[home(address)]);
    }

    void clear() {
        if (slots.length > MOST_SLOTS_PER_NODE * (size + (long) FEWEST_SLOTS)) {
            slots = new long[FEWEST_SLOTS];
        } else {
            Arrays.fill(slots, 0);
        }
        size = 0;
    }

    private void put(long entry) {
        slots[find((int) (entry >>> Integer.SIZE))] = entry;
    }

    private int find(int address) {
        int slot = home(address);
        while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != address) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    /** Few nodes are shorter than four words. */
    private int home(int address) {
        return (HashCommon.mix(address >> NEIGHBOUR_BITS) ^ (address >> 2 & 7)) & (slots.length - 1);
    }
}
