package org.reachline.clocks;

import static org.reachline.clocks.NodeStore.first;
import static org.reachline.clocks.NodeStore.limit;
import static org.reachline.clocks.Sets.LEAF;
import static org.reachline.clocks.Sets.child;

import java.util.Arrays;
import org.reachline.task.MemoryAccount;

/**
 * Finds the old nodes of a {@link NodeStore} by their entries, and adds those that are missing. One thread uses it at a time.
 *
 * <p>A look into the large table waits for memory. But a node is younger than its children, so one with a child that was
 * added lately can only have been added lately too. Such nodes have a small table, and move to the large one many at once.
 */
final class UniqueNodes {
    private static final int FEWEST_SLOTS = 1 << 8;
    private static final int LATE_SLOTS = 4 * Prefetch.AT_ONCE;

    private final NodeStore store;
    private final MemoryAccount memory;
    private final Prefetch prefetch = new Prefetch();
    private final long[] lateSlots;
    private final int[] lateHashes = new int[Prefetch.AT_ONCE];
    private final int[] lateAddresses = new int[Prefetch.AT_ONCE];
    private final int[] candidates = new int[Prefetch.AT_ONCE];

    /** See {@link HashSlots}. The values are addresses. */
    private long[] slots;

    private int count;
    private int lateCount;

    /** The small table has just the nodes with a child from this address on. */
    private int firstLate = NodeStore.FIRST_OLD;

    UniqueNodes(NodeStore store, MemoryAccount memory) {
        this.store = store;
        this.memory = memory;
        slots = memory.newLongs(FEWEST_SLOTS);
        lateSlots = memory.newLongs(LATE_SLOTS);
    }

    /** Fetches what the searches for the nodes with some hashes will read. See {@link Prefetch}. */
    void prefetch(int[] hashes, int hashCount) {
        prefetch.use(HashSlots.readHomes(slots, hashes, hashCount));
        for (int index = 0; index < hashCount; index++) {
            candidates[index] = HashSlots.firstValue(slots, hashes[index]);
        }
        store.prefetch(candidates, hashCount);
    }

    /** Pops the entries from {@code base} on, which are those of a node with no young child, and returns that node. */
    int intern(EntryStack source, int base) {
        long[] entries = source.entries;
        int length = source.top - base;
        source.top = base;
        return intern(entries, base, length, (int) NodeStore.hash(entries, base, length), latest(entries, base, base + length), 0);
    }

    static int latest(long[] entries, int from, int limit) {
        int latest = 0;
        for (int index = from; index < limit; index++) {
            latest = Math.max(latest, rank(child(entries[index])));
        }
        return latest;
    }

    /** Orders children so that leaves come first, and then nodes by their addresses. */
    static int rank(int child) {
        return child ^ LEAF;
    }

    /** Returns the node with some entries, which have no young child. {@code latest} is their highest {@link #rank}. */
    int intern(long[] entries, int from, int length, int hash, int latest, long size) {
        boolean late = latest >= rank(firstLate);
        long[] table = late ? lateSlots : slots;
        int mask = table.length - 1;
        int slot = hash & mask;
        for (long content; (content = table[slot]) != 0; slot = slot + 1 & mask) {
            if (HashSlots.hashOf(content) == hash && store.has((int) content, entries, from, length)) {
                return (int) content;
            }
        }
        int address = store.write(store.old, entries, from, length, size);
        table[slot] = HashSlots.content(hash, address);
        if (late) {
            lateHashes[lateCount] = hash;
            lateAddresses[lateCount++] = address;
        }
        if (++count > slots.length / 3 * 2) {
            slots = HashSlots.doubled(slots, memory);
        }
        if (lateCount == lateHashes.length) {
            moveLateNodes();
        }
        return address;
    }

    /** Forgets all nodes, of which the region is empty. About so many will follow. */
    void clear(int expected) {
        long roomy = Math.max(FEWEST_SLOTS, 2L * Integer.highestOneBit(expected + expected / 4));
        if (slots.length > 4 * roomy || slots.length < roomy) {
            memory.free(slots);
            slots = memory.newLongs(roomy);
        } else {
            Arrays.fill(slots, 0);
        }
        count = 0;
        lateCount = 0;
        moveLateNodes();
    }

    private void moveLateNodes() {
        prefetch.use(HashSlots.readHomes(slots, lateHashes, lateCount));
        for (int index = 0; index < lateCount; index++) {
            HashSlots.add(slots, HashSlots.content(lateHashes[index], lateAddresses[index]));
        }
        lateCount = 0;
        Arrays.fill(lateSlots, 0);
        firstLate = store.old.nextAddress();
    }
}
