package org.reachline.explore.backward;

/** A bit for each marking. One thread uses it at a time. */
final class MarkingBits {
    final IntColumn words;

    MarkingBits(int markings, Columns columns) {
        words = new IntColumn(markings / Integer.SIZE + 1L, columns);
    }

    boolean get(int marking) {
        return (words.get(marking >> 5) >>> marking & 1) != 0;
    }

    void set(int marking) {
        words.cellsToChange()[marking >> 5] |= 1 << marking;
    }

    void clear(int marking) {
        words.cellsToChange()[marking >> 5] &= ~(1 << marking);
    }

    /** Returns the first set bit from one on, or {@link Integer#MAX_VALUE}. */
    int nextFrom(int marking) {
        int[] cells = words.cells();
        int word = marking >> 5;
        int bits = word < cells.length ? cells[word] & -1 << marking : 0;
        while (bits == 0 && ++word < cells.length) {
            bits = cells[word];
        }
        return bits == 0 ? Integer.MAX_VALUE : word * Integer.SIZE + Integer.numberOfTrailingZeros(bits);
    }

    void free() {
        words.free();
    }
}
