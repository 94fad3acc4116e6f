package org.reachline.explore.backward;

import org.reachline.platform.memory.MemoryAccount;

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
        replace(memory.newInts(length)); }

/** The new cells are from its account. */
void replace(int[] full) { memory.free(cells); cells = full; size = full.length; }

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

    void free() { replace(new int[0]); }
}
