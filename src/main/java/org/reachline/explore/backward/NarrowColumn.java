package org.reachline.explore.backward;

import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;

/** A list of numbers that are not negative. Each takes two bytes, until one needs more. One thread uses it at a time. */
final class NarrowColumn {
    private static final int HALF = Character.MAX_VALUE;

    private final MemoryAccount memory;
    private int[] cells = {};
    private int room;
    private boolean wide;

    NarrowColumn(int room, MemoryAccount memory) {
        this.memory = memory;
        resize(room);
    }

    int get(int index) {
        return wide ? cells[index] : (cells[index >> 1] >>> (index * Character.SIZE)) & HALF;
    }

    /** Each is set only once. */
    void set(int index, int value) {
        if (value > HALF && !wide) {
            int[] widened = memory.newInts(room);
            Arrays.setAll(widened, this::get);
            memory.free(cells);
            cells = widened;
            wide = true;
        }
        cells[wide ? index : index >> 1] |= wide ? value : value << (index * Character.SIZE);
    }

    void resize(int newRoom) {
        room = newRoom;
        cells = memory.resize(cells, wide ? room : Math.ceilDiv(room, 2));
    }
}
