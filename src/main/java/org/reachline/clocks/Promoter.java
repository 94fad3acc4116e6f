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
    /** Stands for the copy of a node that is listed. */
    private static final int LISTED = 1;

    private final NodeStore store;
    private final UniqueNodes unique;
    private final EntryStack stack;
    private final int[] listed = new int[Prefetch.AT_ONCE];
    private final int[] hashes = new int[Prefetch.AT_ONCE];
    private int listedCount;
    private int hashCount;

    Promoter(NodeStore store, UniqueNodes unique, MemoryAccount memory) {
        this.store = store;
        this.unique = unique;
        stack = new EntryStack(memory);
    }

    /** Returns the set that is equal to this one, and has no young node. */
    int intern(int set) {
        if (!isYoung(set)) {
            return set;
        }
        if (copyOf(set) == 0) {
            list(set);
            copyListed();
        }
        return copyOf(set);
    }

    private int copyOf(int address) {
        return (int) store.page(address)[offset(address)];
    }

    private void list(int address) {
        long[] words = store.page(address);
        boolean settled = true;
        long hash = 0;
        for (int index = first(address), limit = limit(words, address); index < limit; index++) {
            int child = child(words[index]);
            hash = NodeStore.mix(hash, words[index]);
            if (isYoung(child)) {
                settled = false;
                if (copyOf(child) == 0) {
                    list(child);
                }
            }
        }
        if (settled) {
            hashes[hashCount++] = (int) NodeStore.finish(hash);
        }
        words[offset(address)] |= LISTED;
        listed[listedCount++] = address;
        if (listedCount == listed.length) {
            copyListed();
        }
    }

    private void copyListed() {
        if (hashCount > 1) {
            unique.prefetch(hashes, hashCount);
        }
        for (int index = 0; index < listedCount; index++) {
            copy(listed[index]);
        }
        listedCount = 0;
        hashCount = 0;
    }

    /** Children that were distinct may have the same copy, so entries may join. */
    private void copy(int address) {
        long[] words = store.page(address);
        int limit = limit(words, address);
        long[] entries = stack.room(limit - first(address));
        int length = 0;
        int previous = -1;
        int latest = 0;
        for (int index = first(address); index < limit; index++) {
            int child = child(words[index]);
            child = isYoung(child) ? copyOf(child) : child;
            length += child == previous ? 0 : 1;
            entries[length - 1] = entry(end(words[index]), child);
            latest = Math.max(latest, UniqueNodes.rank(child));
            previous = child;
        }
        int hash = (int) NodeStore.hash(entries, 0, length);
        words[offset(address)] ^= LISTED ^ unique.intern(entries, 0, length, hash, latest, words[offset(address) + 1]);
    }
}
