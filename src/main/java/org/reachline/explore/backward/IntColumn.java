package org.reachline.explore.backward;

import java.util.function.IntUnaryOperator;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.Sets;

/** A list of ints whose room is taken from an account. One thread uses it at a time. */
final class IntColumn {
    private final MemoryAccount memory;
    int[] cells = {};
    int size;

    IntColumn(MemoryAccount memory) {
        this.memory = memory;
    }

    void add(int value) {
        if (size == cells.length) {
            cells = memory.resize(cells, size + size / 2L + 16);
        }
        cells[size++] = value;
    }

    /** Replaces each count by its sum with those before it. */
    static void accumulate(int[] counts) {
        for (int index = 1; index < counts.length; index++) {
            counts[index] += counts[index - 1];
        }
    }

    /** Follows some sets through a collection. Most are empty. */
    static void update(int[] sets, IntUnaryOperator keep) {
        for (int index = 0; index < sets.length; index++) {
            if (sets[index] != Sets.EMPTY) {
                sets[index] = keep.applyAsInt(sets[index]);
            }
        }
    }

    void free() {
        memory.free(cells);
        cells = new int[0];
        size = 0;
    }
}
