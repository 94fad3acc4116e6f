package org.reachline.clocks;

import static org.reachline.clocks.NodeStore.first;
import static org.reachline.clocks.NodeStore.isYoung;
import static org.reachline.clocks.NodeStore.limit;
import static org.reachline.clocks.NodeStore.offset;
import static org.reachline.clocks.Sets.child;
import static org.reachline.clocks.Sets.end;
import static org.reachline.clocks.Sets.entry;

import org.reachline.task.MemoryAccount;

/**
 * Gives young nodes their old copies. One thread uses it at a time.
 *
 * <p>It first lists the nodes, children before parents. The hashes of those without young children are known at once, so
 * their waits for memory can overlap.
 */
final class Promoter {
    private final NodeStore store;
    private final UniqueNodes unique;
    private final EntryStack stack;
    private final long[] recent = new long[1 << X.B];

    Promoter(NodeStore store, UniqueNodes unique, MemoryAccount memory) {
        this.store = store;
        this.unique = unique;
        stack = new EntryStack(memory);
    }

    void forget() { java.util.Arrays.fill(recent, 0); }

    /** Returns the set that is equal to this one, and has no young node. */
    int intern(int set) {
        if (!isYoung(set)) {
            return set;
        }
        int copy = (int) store.page(set)[offset(set)];
        return copy != 0 ? copy : copy(set);
    }

    /** Children that were distinct may have the same copy, so entries may join. */
    private int copy(int address) {
        long[] words = store.page(address);
        int limit = limit(words, address);
        int base = stack.begin(0, limit - first(address));
        long[] entries = stack.entries;
        int last = base;
        int latest = 0;
        for (int index = first(address); index < limit; index++) {
            int child = intern(child(words[index]));
            last = Sets.append(entries, last, end(words[index]), child);
            latest = Math.max(latest, UniqueNodes.rank(child));
        }
        stack.top = base;
        int from = base + Long.numberOfLeadingZeros(entries[base]) / Long.SIZE;
        int length = last + 1 - from;
        long size = words[offset(address) + 1];
        int copy;
        if (X.A == 1) {
            copy = unique.intern(entries, from, length, (int) NodeStore.hash(entries, from, length), latest, size);
        } else if (X.B == 0) {
            copy = store.write(store.old, entries, from, length, size);
        } else {
            long hash = NodeStore.hash(entries, from, length);
            int slot = (int) hash & recent.length - 1;
            if (recent[slot] >>> 32 == hash && store.has((int) recent[slot], entries, from, length)) {
                copy = (int) recent[slot];
            } else {
                copy = store.write(store.old, entries, from, length, size);
                recent[slot] = hash << 32 | copy;
            }
        }
        words[offset(address)] |= copy;
        return copy;
    }
}
