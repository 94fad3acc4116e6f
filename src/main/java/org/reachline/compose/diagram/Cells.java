package org.reachline.compose.diagram;

import java.util.Arrays;

/** A long array of ints in pages, so that growing it never needs room for a second copy. */
final class Cells {
    private static final int PAGE_BITS = 20;
    private static final int PAGE_CELLS = 1 << PAGE_BITS;
    private static final int MASK = PAGE_CELLS - 1;
    private static final int INITIAL_CELLS = 1 << 12;

    private final Meter meter;
    private int[][] pages;

    Cells(Meter meter) {
        this.meter = meter;
        pages = new int[][] {meter.resize(new int[0], INITIAL_CELLS)};
    }

    int get(int index) {
        return pages[index >>> PAGE_BITS][index & MASK];
    }

    void set(int index, int value) {
        pages[index >>> PAGE_BITS][index & MASK] = value;
    }

    /** Whether the cells from {@code index} on are those of an array between two positions. */
    boolean matches(int index, int[] values, int from, int to) {
        int[] page = pages[index >>> PAGE_BITS];
        int start = index & MASK;
        int here = Math.min(to - from, PAGE_CELLS - start);
        // Most nodes have so few edges that Arrays.equals would spend its time on getting ready.
        for (int offset = 0; offset < here; offset++) {
            if (page[start + offset] != values[from + offset]) {
                return false;
            }
        }
        return from + here == to || matches(index + here, values, from + here, to);
    }

    void write(int index, int[] values, int from, int to) {
        int start = index & MASK;
        int here = Math.min(to - from, PAGE_CELLS - start);
        System.arraycopy(values, from, pages[index >>> PAGE_BITS], start, here);
        if (from + here < to) {
            write(index + here, values, from + here, to);
        }
    }

    /** Makes room for so many cells. The first page starts small. */
    void growTo(int length) {
        while (pages[0].length < Math.min(length, PAGE_CELLS)) {
            pages[0] = meter.resize(pages[0], 2 * pages[0].length);
        }
        while (pages.length < Math.ceilDiv(length, PAGE_CELLS)) {
            int[] page = meter.resize(new int[0], PAGE_CELLS);
            pages = Arrays.copyOf(pages, pages.length + 1);
            pages[pages.length - 1] = page;
        }
    }

    /** Frees the pages that so many cells do not need. */
    void shrinkTo(int length) {
        int kept = Math.ceilDiv(length, PAGE_CELLS);
        meter.free((long) Integer.BYTES * PAGE_CELLS * (pages.length - kept));
        pages = Arrays.copyOf(pages, kept);
    }
}
