package org.reachline.states.markings;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;

/** Packed markings of one configuration, each with a number, which can be sorted without unpacking them. One thread uses it at a time. */
public final class PackedRows {
    private static final int DIGIT_BITS = 11;
    private static final int DIGITS = 1 << DIGIT_BITS;
    /** A radix sort moves every column for every digit, so its time grows with the square of their number. */
    private static final int MOST_RADIX_COLUMNS = 8;

    private static final int FIRST_CAPACITY = 16;

    private final long[] usedBits;
    private final MemoryAccount memory;

    /** One for each word of the markings, and then one for the numbers unless all are 1. */
    private final long[][] columns;

    private int size;

    public PackedRows(List<PackedField> fields, int words, boolean numbered, MemoryAccount memory) {
        this.memory = memory;
        usedBits = new long[words];
        fields.stream()
                .filter(field -> field.width() > 0)
                .forEach(field -> usedBits[field.word()] |= (long) field.mask() << field.bit());
        columns = new long[numbered ? words + 1 : words][0];
    }

    /** Copies some rows of another. They are few, and are not charged to its memory. */
    public PackedRows(PackedRows other, int from, int to) {
        memory = new MemoryAccount(new MemoryPool(Long.MAX_VALUE));
        usedBits = other.usedBits;
        columns = Arrays.stream(other.columns)
                .map(column -> Arrays.copyOfRange(column, from, to))
                .toArray(long[][]::new);
        size = to - from;
    }

    public int size() {
        return size;
    }

    public int words() {
        return usedBits.length;
    }

    /** Returns one word of each row. Callers do not change it. */
    public long[] column(int word) {
        return columns[word];
    }

    public long numberOf(int row) {
        return columns.length > usedBits.length ? columns[usedBits.length][row] : 1;
    }

    public void add(long[] marking, long number) {
        if (size == columns[0].length) {
            reserve(Math.max(FIRST_CAPACITY, 2L * size));
        }
        for (int word = 0; word < usedBits.length; word++) {
            columns[word][size] = marking[word] & usedBits[word];
        }
        if (columns.length > usedBits.length) {
            columns[usedBits.length][size] = number;
        }
        size++;
    }

    void reserve(long rows) {
        for (int column = 0; column < columns.length; column++) {
            columns[column] = memory.resize(columns[column], rows);
        }
    }

    public void sort() {
        if (columns.length <= MOST_RADIX_COLUMNS) {
            radixSort();
        } else {
            it.unimi.dsi.fastutil.Arrays.quickSort(0, size, this::compare, this::swap);
        }
    }

    /** A radix sort from the lowest digit up. Those of the libraries take three times as long, and read unused bits. */
    private void radixSort() {
        long[] spare = memory.newLongs(columns[0].length);
        for (int word = usedBits.length - 1; word >= 0; word--) {
            for (long left = usedBits[word]; left != 0; ) {
                int shift = Long.numberOfTrailingZeros(left);
                left &= ~((long) (DIGITS - 1) << shift);
                long[] keys = columns[word];
                int[] starts = startsOfDigits(keys, shift);
                for (int turn = 1; turn <= columns.length; turn++) {
                    // The keys move last.
                    int column = (word + turn) % columns.length;
                    long[] unsorted = columns[column];
                    distribute(keys, shift, starts.clone(), unsorted, spare);
                    columns[column] = spare;
                    spare = unsorted;
                }
            }
        }
        memory.free(spare);
    }

    private int compare(int row, int other) {
        int word = 0;
        while (word < usedBits.length - 1 && columns[word][row] == columns[word][other]) {
            word++;
        }
        return Long.compareUnsigned(columns[word][row], columns[word][other]);
    }

    private void swap(int row, int other) {
        for (long[] column : columns) {
            LongArrays.swap(column, row, other);
        }
    }

    private int[] startsOfDigits(long[] keys, int shift) {
        int[] starts = new int[DIGITS + 1];
        for (int row = 0; row < size; row++) {
            starts[((int) (keys[row] >>> shift) & DIGITS - 1) + 1]++;
        }
        for (int digit = 0; digit < DIGITS; digit++) {
            starts[digit + 1] += starts[digit];
        }
        return starts;
    }

    private void distribute(long[] keys, int shift, int[] next, long[] from, long[] to) {
        for (int row = 0; row < size; row++) {
            to[next[(int) (keys[row] >>> shift) & DIGITS - 1]++] = from[row];
        }
    }
}
