package org.reachline.clocks;

import static org.reachline.clocks.NodeStore.FIRST_ADDRESS;
import static org.reachline.clocks.NodeStore.HEADER_WORDS;
import static org.reachline.clocks.Sets.LEAF;
import static org.reachline.clocks.Sets.child;

import java.util.Arrays;
import org.reachline.task.MemoryAccount;

/**
 * The copying garbage collector of a {@link NodeStore}. It makes the nodes that survive unique, by hash-consing. A
 * minor collection moves only young nodes. One thread uses it at a time.
 */
final class Collector {
    private static final int FIRST_NURSERY_WORDS = 1 << 12;
    private static final int MOST_NURSERY_WORDS = 1 << 19;
    private static final int LEAST_WORDS_FOR_MAJOR = 1 << 20;
    private static final int GROWTH_BEFORE_MAJOR = 3;

    private final NodeStore store;
    private final MemoryAccount memory;
    private final EntryStack stack;
    private int nurseryWords = FIRST_NURSERY_WORDS;
    private long majorAtWords = LEAST_WORDS_FOR_MAJOR;

    /** An open hash table of the old nodes: each slot is 0, or a hash and an address. */
    private long[] unique;

    private int uniqueCount;

    /** The nodes copied so far. They will lie from the address {@code boundary}, below which nothing moves. */
    private long[] survivors;

    private int survivorWords;
    private int boundary;

    Collector(NodeStore store, MemoryAccount memory) {
        this.store = store;
        this.memory = memory;
        stack = new EntryStack(memory);
        unique = memory.newLongs(1 << 8);
        survivors = memory.newLongs(1 << 10);
    }

    boolean minorDue() {
        return store.youngEnd - store.oldEnd > nurseryWords;
    }

    /** A major collection visits every root, so it waits until there is more garbage than that. */
    boolean majorDue(long roots) {
        return store.oldEnd > majorAtWords + roots;
    }

    void begin(boolean major) {
        boundary = major ? FIRST_ADDRESS : store.oldEnd;
        survivorWords = 0;
        if (major) {
            Arrays.fill(unique, 0);
            uniqueCount = 0;
        }
    }

    /** Returns the reference that a set will have once the collection has ended. */
    int keep(int set) {
        if (set < boundary || set >= LEAF) {
            return set;
        }
        int moved = store.mark(set);
        return moved != 0 ? moved : copy(set);
    }

    void end(boolean major) {
        System.arraycopy(survivors, 0, store.words, boundary, survivorWords);
        store.oldEnd = boundary + survivorWords;
        store.dropYoung();
        nurseryWords = Math.min(MOST_NURSERY_WORDS, 2 * nurseryWords);
        if (major) {
            majorAtWords = Math.max(LEAST_WORDS_FOR_MAJOR, (long) GROWTH_BEFORE_MAJOR * store.oldEnd);
            survivors = memory.resize(survivors, Math.min(survivors.length, nurseryWords));
        }
    }

    private int copy(int address) {
        int base = stack.top;
        for (int index = address + HEADER_WORDS, limit = store.limit(address); index < limit; index++) {
            long entry = store.words[index];
            stack.append(base, Sets.end(entry), keep(child(entry)));
        }
        int moved = intern(base, stack.top - base, store.words[address + 1]);
        stack.top = base;
        store.setMark(address, moved);
        return moved;
    }

    private int intern(int base, int length, long size) {
        long hash = NodeStore.hash(stack.entries, base, length);
        int mask = unique.length - 1;
        int slot = (int) hash & mask;
        for (; unique[slot] != 0; slot = slot + 1 & mask) {
            int known = (int) unique[slot];
            if (unique[slot] >>> Integer.SIZE == hash
                    && (known < boundary
                            ? NodeStore.has(store.words, known, stack.entries, base, length)
                            : NodeStore.has(survivors, known - boundary, stack.entries, base, length))) {
                return known;
            }
        }
        long needed = (long) survivorWords + HEADER_WORDS + length;
        if (needed > survivors.length) {
            survivors = memory.resize(survivors, needed + needed / 2);
        }
        int address = boundary + survivorWords;
        NodeStore.write(survivors, survivorWords, stack.entries, base, length);
        survivors[survivorWords + 1] = size;
        survivorWords = (int) needed;
        unique[slot] = hash << Integer.SIZE | address;
        if (++uniqueCount > unique.length / 3 * 2) {
            unique = HashSlots.doubled(unique, memory);
        }
        return address;
    }
}
