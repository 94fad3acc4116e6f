package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;

import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;

/** Finds the old nodes of a {@link NodeStore} by their entries, and adds those that are missing. One thread uses it at a time. */
final class UniqueNodes {
    private static final int FEWEST_SLOTS = 1 << 8;

    private final NodeStore store;
    private final MemoryAccount memory;
    private final int[] candidates = new int[Prefetch.AT_ONCE];
    private final Prefetch prefetch = new Prefetch();

    /** See {@link HashSlots}. The values are addresses. */
    private long[] slots;

    private int count;

    UniqueNodes(NodeStore store, MemoryAccount memory) {
        this.store = store;
        this.memory = memory;
        slots = memory.newLongs(FEWEST_SLOTS);
    }

    /** Fetches what the searches for the nodes with some hashes will read. See {@link Prefetch}. */
    void prefetch(int[] hashes, int hashCount) {
        prefetch.use(HashSlots.readHomes(slots, hashes, hashCount));
        for (int index = 0; index < hashCount; index++) {
            candidates[index] = HashSlots.firstValue(slots, hashes[index]);
        }
        store.prefetch(candidates, hashCount);
    }

    /** Returns the node with some entries, which have no young child. */
    int intern(long[] entries, int base, int length, int hash) {
        int mask = slots.length - 1;
        int slot = hash & mask;
        for (long content; (content = slots[slot]) != 0; slot = slot + 1 & mask) {
            if (HashSlots.hashOf(content) == hash && store.has((int) content, entries, base, length)) {
                return (int) content;
            }
        }
        int address = store.write(store.old, entries, base, length, 0);
        slots[slot] = HashSlots.content(hash, address);
        if (++count > slots.length / 3 * 2 && (count > slots.length / 8 * 7 || hasRoomToDouble())) {
            slots = HashSlots.doubled(slots, memory);
        }
        return address;
    }

    private boolean hasRoomToDouble() {
        return memory.roomBytes() > 4L * slots.length * Long.BYTES;
    }

    /** Indexes the old nodes anew, after they have moved to these addresses. */
    void rebuild(int[] addresses) {
        count = addresses.length;
        long roomy = Math.max(FEWEST_SLOTS, (hasRoomToDouble() ? 8L : 4L) * Integer.highestOneBit(count));
        if (slots.length > roomy) {
            memory.free(slots);
            slots = memory.newLongs(roomy);
        } else {
            Arrays.fill(slots, 0);
        }
        int[] hashes = new int[Prefetch.AT_ONCE];
        for (int start = 0; start < count; start += hashes.length) {
            int taken = Math.min(hashes.length, count - start);
            for (int index = 0; index < taken; index++) {
                int address = addresses[start + index];
                long[] words = store.page(address);
                hashes[index] = (int) NodeStore.hash(words, first(address), limit(words, address) - first(address));
            }
            prefetch.use(HashSlots.readHomes(slots, hashes, taken));
            for (int index = 0; index < taken; index++) {
                HashSlots.add(slots, HashSlots.content(hashes[index], addresses[start + index]));
            }
        }
    }
}
