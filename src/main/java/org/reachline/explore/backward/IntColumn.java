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
        cells = memory.newInts(length);
        size = cells.length;
    }

    void free() {
        memory.free(cells);
        cells = new int[0];
        size = 0;
    }
}
