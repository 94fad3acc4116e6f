package org.reachline.explore.backward;

/** Ints, first in and first out, in an array that always has room for them. One thread uses it at a time. */
final class IntRing {
    final int[] cells;
    private int head;
    private int size;

    IntRing(int[] cells) {
        this.cells = cells;
    }

    int size() {
        return size;
    }

    void add(int value) {
        int room = cells.length - head;
        cells[size < room ? head + size : size - room] = value;
        size++;
    }

    int remove() {
        int value = cells[head];
        head = head + 1 == cells.length ? 0 : head + 1;
        size--;
        return value;
    }
}
