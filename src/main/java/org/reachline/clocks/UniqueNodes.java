package org.reachline.clocks;

import static org.reachline.clocks.NodeStore.first;
import static org.reachline.clocks.NodeStore.limit;
import static org.reachline.clocks.NodeStore.offset;
import static org.reachline.clocks.Sets.child;
import static org.reachline.clocks.Sets.end;

import java.util.Arrays;
import org.reachline.task.MemoryAccount;

/** Finds the old nodes of a {@link NodeStore} by their entries, and adds those that are missing. One thread uses it at a time. */
final class UniqueNodes {
    private static final int FEWEST_SLOTS = 1 << 8;

    private final NodeStore store;
    private final MemoryAccount memory;
    private final EntryStack stack;
    private final Prefetch prefetch = new Prefetch();

    /** See {@link HashSlots}. The values are addresses. */
    private long[] slots;

    private int count;

    UniqueNodes(NodeStore store, MemoryAccount memory) {
        this.store = store;
        this.memory = memory;
        stack = new EntryStack(memory);
        slots = memory.newLongs(FEWEST_SLOTS);
    }

    /** Returns the set that is equal to this one, and has no young node. */
    int intern(int set) {
        if (!NodeStore.isYoung(set)) {
            return set;
        }
        int copy = (int) store.page(set)[offset(set)];
        return copy != 0 ? copy : internNode(set);
    }

    private int internNode(int address) {
        long[] words = store.page(address);
        int base = stack.top;
        for (int index = first(address), limit = limit(words, address); index < limit; index++) {
            stack.append(base, end(words[index]), intern(child(words[index])));
        }
        int copy = intern(stack, base, words[offset(address) + 1]);
        words[offset(address)] |= copy;
        return copy;
    }

    /** Pops the entries from {@code base} on, which are those of a node with no young child, and returns that node. */
    int intern(EntryStack source, int base, long size) {
        long[] entries = source.entries;
        int length = source.top - base;
        source.top = base;
        int hash = (int) NodeStore.hash(entries, base, length);
        int mask = slots.length - 1;
        int slot = hash & mask;
        for (long content; (content = slots[slot]) != 0; slot = slot + 1 & mask) {
            if (HashSlots.hashOf(content) == hash && store.has((int) content, entries, base, length)) {
                return (int) content;
            }
        }
        int address = store.write(store.old, entries, base, length, size);
        slots[slot] = HashSlots.content(hash, address);
        if (++count > slots.length / 3 * 2) {
            slots = HashSlots.doubled(slots, memory);
        }
        return address;
    }

    /** Indexes the old nodes anew, after they have moved to these addresses. */
    void rebuild(int[] addresses) {
        count = addresses.length;
        long roomy = Math.max(FEWEST_SLOTS, 8L * Integer.highestOneBit(count));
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
