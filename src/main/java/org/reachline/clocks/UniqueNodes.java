package org.reachline.clocks;

import static org.reachline.clocks.NodeStore.HEADER_WORDS;

import java.util.Arrays;
import org.reachline.task.MemoryAccount;

/**
 * Finds the old nodes of a {@link NodeStore} by their entries, and adds those that survive a collection. One thread
 * uses it at a time.
 */
final class UniqueNodes {
    private static final int NODES_AT_ONCE = 256;

    private final NodeStore store;
    private final MemoryAccount memory;
    private final Prefetch prefetch = new Prefetch();

    /** See {@link HashSlots}. The values are addresses. */
    private long[] slots;

    private int count;

    /** The nodes added so far. They will follow the old ones. */
    private long[] survivors;

    private int survivorWords;

    UniqueNodes(NodeStore store, MemoryAccount memory) {
        this.store = store;
        this.memory = memory;
        slots = memory.newLongs(1 << 8);
        survivors = memory.newLongs(1 << 10);
    }

    /** Indexes the old nodes anew, after they have moved. */
    void rebuild() {
        Arrays.fill(slots, 0);
        count = 0;
        int[] hashes = new int[NODES_AT_ONCE];
        int[] addresses = new int[NODES_AT_ONCE];
        for (int address = NodeStore.FIRST_ADDRESS; address < store.oldEnd; ) {
            int taken = 0;
            for (; taken < NODES_AT_ONCE && address < store.oldEnd; address = store.limit(address)) {
                int first = address + HEADER_WORDS;
                hashes[taken] = (int) NodeStore.hash(store.words, first, store.limit(address) - first);
                addresses[taken++] = address;
            }
            prefetch.use(HashSlots.readHomes(slots, hashes, taken));
            for (int index = 0; index < taken; index++) {
                HashSlots.add(slots, HashSlots.content(hashes[index], addresses[index]));
            }
            count += taken;
        }
    }

    /** Puts the survivors in place of the young nodes. */
    void promoteSurvivors() {
        System.arraycopy(survivors, 0, store.words, store.oldEnd, survivorWords);
        store.oldEnd += survivorWords;
        survivorWords = 0;
    }

    /** Fetches what {@link #intern} will read for these hashes. See {@link Prefetch}. */
    void prefetch(int[] hashes, int length) {
        int read = HashSlots.readHomes(slots, hashes, length);
        for (int index = 0; index < length; index++) {
            int address = HashSlots.firstValue(slots, hashes[index]);
            read += store.mark(address < store.oldEnd ? address : 0);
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
                    && (known < store.oldEnd
                            ? NodeStore.has(store.words, known, entries, from, length)
                            : NodeStore.has(survivors, known - store.oldEnd, entries, from, length))) {
                return known;
            }
        }
        long needed = (long) survivorWords + HEADER_WORDS + length;
        if (needed > survivors.length) {
            survivors = memory.resize(survivors, needed + needed / 2);
        }
        int address = store.oldEnd + survivorWords;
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
