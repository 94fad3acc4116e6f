package org.reachline.explore.backward;

/** Ints, first in and first out. One thread uses it at a time. */
final class IntRing implements Turns {
    private final int room;

    /** Has only the cells that were used since it was last empty, so that no others are swapped out. */
    private final IntColumn cells;

    private int head;
    private int size;

    /** It never holds more than its room. */
    IntRing(int room, Columns columns) {
        this.room = room;
        cells = new IntColumn(room, columns);
        cells.truncate(0);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public void add(int value) {
        int tail = size < room - head ? head + size : size - (room - head);
        if (tail == cells.size()) {
            cells.add(value);
        } else {
            cells.set(tail, value);
        }
        size++;
    }

    @Override
    public void free() {
        cells.free();
    }

    @Override
    public int remove() {
        int value = cells.get(head);
        size--;
        head = head + 1 == room || size == 0 ? 0 : head + 1;
        if (size == 0) {
            cells.truncate(0);
        }
        return value;
    }
}
