package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;

/**
 * Finds the old nodes of a {@link NodeStore} by their entries, and adds those that are missing. One thread uses it at a time, and
 * others may share its {@link NodeIndex}.
 */
final class UniqueNodes {
    final NodeStore store;
    final NodeIndex index;
    private final int[] candidates = new int[Prefetch.AT_ONCE];
    private final Prefetch prefetch = new Prefetch();
    private int credit;

    UniqueNodes(NodeStore store, NodeIndex index) {
        this.store = store;
        this.index = index;
    }

    /** Fetches what the searches for the nodes with some hashes will read. See {@link Prefetch}. */
    void prefetch(int[] hashes, int hashCount) {
        long[] slots = index.slots;
        prefetch.use(HashSlots.readHomes(slots, hashes, hashCount));
        for (int position = 0; position < hashCount; position++) {
            int hash = hashes[position];
            int slot = hash & slots.length - 1;
            long content;
            while ((content = NodeIndex.read(slots, slot)) < 0 && HashSlots.hashOf(content) != hash) {
                slot = slot + 1 & slots.length - 1;
            }
            candidates[position] = (int) content;
        }
        store.prefetch(candidates, hashCount);
    }

    /** Returns the node with some entries, which have no young child. */
    int intern(long[] entries, int base, int length, int hash) {
        long[] slots = index.slots;
        int mask = slots.length - 1;
        int slot = hash & mask;
        for (long content; (content = NodeIndex.read(slots, slot)) < 0; slot = slot + 1 & mask) {
            if (HashSlots.hashOf(content) == hash && store.has((int) content, entries, base, length)) {
                return (int) content;
            }
        }
        int address = store.write(store.old, entries, base, length, 0);
        if (!index.fill(slots, slot, HashSlots.content(hash, address))) {
            // Another thread has taken the slot or frozen it. The node that was written is garbage.
            index.helpToGrow();
            return intern(entries, base, length, hash);
        }
        if (--credit <= 0) {
            credit = index.takeCredit();
        }
        return address;
    }

    /** The index has been cleared, and the old pages detached. */
    void reset() {
        credit = 0;
        store.old.reset();
    }

    /** Indexes at most {@link Prefetch#AT_ONCE} nodes that have moved to some of these addresses. */
    void addMoved(int[] addresses, int start, int count) {
        int[] hashes = candidates;
        for (int position = 0; position < count; position++) {
            int address = addresses[start + position];
            long[] words = store.page(address);
            hashes[position] = (int) NodeStore.hash(words, first(address), limit(words, address) - first(address));
        }
        long[] slots = index.slots;
        prefetch.use(HashSlots.readHomes(slots, hashes, count));
        for (int position = 0; position < count; position++) {
            index.add(slots, HashSlots.content(hashes[position], addresses[start + position]));
        }
    }
}
