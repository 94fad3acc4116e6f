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

    /** Fills an empty list with zeros. */
    void allocate(long length) {
        replace(memory.newInts(length));
    }

    /** The new cells are from its account. */
    void replace(int[] full) {
        memory.free(cells);
        cells = full;
        size = full.length;
    }

    /** Moves each row of some width to its rank, which counts from 1. */
    void permute(int[] ranks, int width) {
        int[] moved = memory.newInts(size);
        for (int row = 0; row < size / width; row++) {
            for (int cell = 0; cell < width; cell++) {
                moved[(ranks[row] - 1) * width + cell] = cells[row * width + cell];
            }
        }
        replace(moved);
    }

    boolean isZero() {
        for (int index = 0; index < size; index++) {
            if (cells[index] != 0) {
                return false;
            }
        }
        return true;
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
        replace(new int[0]);
    }
}
