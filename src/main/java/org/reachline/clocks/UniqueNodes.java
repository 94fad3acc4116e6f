package org.reachline.clocks;

import static org.reachline.clocks.NodeStore.HEADER_WORDS;

import java.util.Arrays;
import org.reachline.task.MemoryAccount;

/**
 * Finds the old nodes of a {@link NodeStore} by their entries, and adds those that survive a collection. One thread
 * uses it at a time.
 */
final class UniqueNodes {
    private final NodeStore store;
    private final MemoryAccount memory;
    private final Prefetch prefetch = new Prefetch();

    /** See {@link HashSlots}. The values are addresses. */
    private long[] slots;

    private int count;

    /** The nodes added so far. They will lie from the address {@code boundary}, below which nothing moves. */
    private long[] survivors;

    private int survivorWords;
    private int boundary;

    UniqueNodes(NodeStore store, MemoryAccount memory) {
        this.store = store;
        this.memory = memory;
        slots = memory.newLongs(1 << 8);
        survivors = memory.newLongs(1 << 10);
    }

    void clear() {
        Arrays.fill(slots, 0);
        count = 0;
    }

    /** No node that it knows lies at this address or above. */
    void begin(int firstMovingAddress) {
        boundary = firstMovingAddress;
        survivorWords = 0;
    }

    /** Puts the survivors in place of all nodes from the boundary on, and keeps room for at most this many words. */
    void end(int spareWords) {
        System.arraycopy(survivors, 0, store.words, boundary, survivorWords);
        store.oldEnd = boundary + survivorWords;
        if (survivors.length > 2L * spareWords) {
            survivors = memory.resize(survivors, spareWords);
        }
    }

    /** Fetches what {@link #intern} will read for these hashes. See {@link Prefetch}. */
    void prefetch(int[] hashes, int length) {
        int read = HashSlots.readHomes(slots, hashes, length);
        for (int index = 0; index < length; index++) {
            int address = HashSlots.firstValue(slots, hashes[index]);
            read += store.mark(address < boundary ? address : 0);
        }
        prefetch.use(read);
    }

    /** Returns the address that the node with these entries has once the collection has ended. */
    int intern(long[] entries, int from, int length, int hash, long size) {
        int mask = slots.length - 1;
        int slot = hash & mask;
        for (; slots[slot] != 0; slot = slot + 1 & mask) {
            int known = (int) slots[slot];
            if (HashSlots.hashOf(slots[slot]) == hash
                    && (known < boundary
                            ? NodeStore.has(store.words, known, entries, from, length)
                            : NodeStore.has(survivors, known - boundary, entries, from, length))) {
                return known;
            }
        }
        long needed = (long) survivorWords + HEADER_WORDS + length;
        if (needed > survivors.length) {
            survivors = memory.resize(survivors, needed + needed / 2);
        }
        int address = boundary + survivorWords;
        NodeStore.write(survivors, survivorWords, entries, from, length);
        survivors[survivorWords + 1] = size;
        survivorWords = (int) needed;
        slots[slot] = HashSlots.content(hash, address);
        if (++count > slots.length / 3 * 2) {
            slots = HashSlots.doubled(slots, memory);
        }
        return address;
    }
}
