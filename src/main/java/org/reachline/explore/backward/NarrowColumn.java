package org.reachline.explore.backward;

import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;

/**
 * A list of numbers that are not negative. Each takes two bytes, until one needs more. They lie in pages, so it never
 * needs its room twice to grow. One thread uses it at a time.
 */
final class NarrowColumn {
    private static final int HALF = Character.MAX_VALUE;
    private static final int PAGE_BITS = 18;
    private static final int PAGE_INTS = 1 << PAGE_BITS;

    private final Columns columns;
    private IntColumn[] pages = {};
    private int room;
    private boolean wide;

    NarrowColumn(int room, Columns columns) {
        this.columns = columns;
        grow(room);
    }

    int get(int index) {
        return wide ? cell(index) : (cell(index >> 1) >>> (index * Character.SIZE)) & HALF;
    }

    /** Each is set only once, and lies at most one beyond its room. */
    void set(int index, int value) {
        if (index == room) {
            grow(room + Math.min(room / 4L + 16, PAGE_INTS));
        }
        if (value > HALF && !wide) {
            widen();
        }
        int at = wide ? index : index >> 1;
        pages[at >> PAGE_BITS].cellsToChange()[at & PAGE_INTS - 1] |= wide ? value : value << (index * Character.SIZE);
    }

    private int cell(int at) {
        return pages[at >> PAGE_BITS].get(at & PAGE_INTS - 1);
    }

    private void widen() {
        NarrowColumn widened = new NarrowColumn(0, columns);
        widened.wide = true;
        widened.grow(room);
        for (int index = 0; index < room; index++) {
            widened.set(index, get(index));
        }
        Arrays.stream(pages).forEach(IntColumn::free);
        pages = widened.pages;
        wide = true;
    }

    private void grow(long newRoom) {
        if (newRoom > Integer.MAX_VALUE) {
            throw MemoryAccount.full();
        }
        room = (int) newRoom;
        int cells = wide ? room : Math.ceilDiv(room, 2);
        int known = pages.length;
        pages = Arrays.copyOf(pages, Math.ceilDiv(cells, PAGE_INTS));
        for (int page = Math.max(0, known - 1); page < pages.length; page++) {
            int length = page == 0 ? Math.min(PAGE_INTS, cells) : PAGE_INTS;
            if (page >= known) {
                pages[page] = new IntColumn(length, columns);
            } else if (pages[page].size() < length) {
                pages[page].extendTo(length);
            }
        }
    }
}
