package org.reachline.explore.backward;

import org.reachline.platform.memory.MemoryAccount;

/** Ints, first in and first out, in an array that always has room for them. One thread uses it at a time. */
final class IntRing implements Turns {
    private final MemoryAccount memory;
    private final int[] cells;
    private int head;
    private int size;

    IntRing(int room, MemoryAccount memory) {
        this.memory = memory;
        cells = memory.newInts(room);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public void add(int value) {
        int room = cells.length - head;
        cells[size < room ? head + size : size - room] = value;
        size++;
    }

    @Override
    public void free() {
        memory.free(cells);
    }

    @Override
    public int remove() {
        int value = cells[head];
        head = head + 1 == cells.length ? 0 : head + 1;
        size--;
        return value;
    }
}
