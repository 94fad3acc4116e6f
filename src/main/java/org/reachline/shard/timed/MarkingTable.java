package org.reachline.shard.timed;

import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.reachline.symbolic.marking.MarkingCodec;
import org.reachline.task.MemoryAccount;

/**
 * One owner's markings of one group of shards, each with a value that is not 0. Whole markings are compared. One thread
 * uses it at a time.
 *
 * <p>It is an open hash table with linear probing. A <i>slot</i> is the index of a marking's words in {@link #cells}, which
 * its value follows. Slots change whenever a marking is added.
 */
final class MarkingTable {
    private static final int CELLS_PER_LINE = 16;
    private static final int FEWEST_SLOTS = 8;
    private static final int FULLEST_PERCENT = 80;

    /** A smaller table doubles. A larger one grows by a third, which wastes less. */
    private static final int DOUBLING_SLOTS = 1 << 14;

    private final MarkingCodec codec;
    private final int words;
    private final long seed;
    private final MemoryAccount memory;
    int[] cells;
    private int slots;
    private int size;
    private int mostSize;

    /** Tables that pass markings to each other have different seeds, or they would fill each other in clusters. */
    MarkingTable(MarkingCodec codec, long seed, MemoryAccount memory) {
        this.codec = codec;
        this.seed = seed | 1;
        this.memory = memory;
        words = codec.words();
        cells = allocate(FEWEST_SLOTS);
    }

    int size() {
        return size;
    }

    /** Returns the slot at which the search for a marking with this {@link MarkingCodec#hash hash} begins. */
    private int home(long hash) {
        return (int) ((hash * seed >>> Integer.SIZE) * slots >>> Integer.SIZE) * (words + 1);
    }

    /** Reads the two cache lines in which a search mostly ends, for a {@link org.reachline.clocks.Prefetch}. */
    int touch(long hash) {
        int slot = home(hash);
        return cells[slot] + cells[Math.min(slot + CELLS_PER_LINE, cells.length - 1)];
    }

    /** Returns the slot of the marking whose words begin at {@code at}, or the free one where it belongs. */
    int find(int[] markings, int at, long hash) {
        int[] table = cells;
        int first = markings[at];
        int slot = home(hash);
        while (table[slot + words] != 0 && (table[slot] != first || !restEquals(table, slot, markings, at))) {
            slot += words + 1;
            slot = slot == table.length ? 0 : slot;
        }
        return slot;
    }

    /** Returns 0 for a free slot. */
    int value(int slot) {
        return cells[slot + words];
    }

    void setValue(int slot, int value) {
        cells[slot + words] = value;
    }

    /** Puts a marking into the free slot that was found for it. */
    void add(int slot, int[] markings, int at, int value) {
        write(slot, markings, at, value);
        if (++size > mostSize) {
            rebuild(slots + (long) (slots < DOUBLING_SLOTS ? slots : slots / 3));
        }
    }

    /** Returns the first slot from one on that is not free, or the length of the cells. */
    int nextFrom(int slot) {
        int next = slot;
        while (next < cells.length && value(next) == 0) {
            next += words + 1;
        }
        return next;
    }

    int after(int slot) {
        return nextFrom(slot + words + 1);
    }

    void replaceValues(IntUnaryOperator replace) {
        for (int cell = words; cell < cells.length; cell += words + 1) {
            cells[cell] = replace.applyAsInt(cells[cell]);
        }
    }

    /** Removes the markings whose slots a test accepts, and frees their room. */
    void removeIf(IntPredicate leaves) {
        for (int slot = nextFrom(0); slot < cells.length; slot = after(slot)) {
            if (leaves.test(slot)) {
                setValue(slot, 0);
                size--;
            }
        }
        rebuild(FEWEST_SLOTS + 3L * size / 2);
    }

    private boolean restEquals(int[] table, int slot, int[] markings, int at) {
        int difference = 0;
        for (int word = 1; word < words; word++) {
            difference |= table[slot + word] ^ markings[at + word];
        }
        return difference == 0;
    }

    private void write(int slot, int[] markings, int at, int value) {
        for (int word = 0; word < words; word++) {
            cells[slot + word] = markings[at + word];
        }
        cells[slot + words] = value;
    }

    private void rebuild(long newSlots) {
        int[] old = cells;
        cells = allocate(newSlots);
        for (int from = 0; from < old.length; from += words + 1) {
            if (old[from + words] != 0) {
                int slot = home(codec.hash(old, from));
                while (value(slot) != 0) {
                    slot += words + 1;
                    slot = slot == cells.length ? 0 : slot;
                }
                write(slot, old, from, old[from + words]);
            }
        }
        memory.free(old);
    }

    private int[] allocate(long newSlots) {
        int[] table = memory.newInts(newSlots * (words + 1));
        slots = (int) newSlots;
        mostSize = (int) (newSlots * FULLEST_PERCENT / 100);
        return table;
    }
}
