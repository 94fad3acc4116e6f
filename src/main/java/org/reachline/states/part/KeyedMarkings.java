package org.reachline.states.part;

import static com.google.common.base.Preconditions.checkArgument;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/** Some markings of one configuration, as {@link MarkingKeys keys}, each with the number of its set. Not thread-safe. */
public final class KeyedMarkings {
    private final MarkingKeys keys;
    private final long[] key;

    /** One for each word of the keys, and then one for the sets. */
    private final long[][] columns;

    private int size;

    KeyedMarkings(MarkingKeys keys, int capacity) {
        this.keys = keys;
        key = new long[keys.words()];
        columns = new long[keys.words() + 1][capacity];
    }

    public MarkingKeys keys() {
        return keys;
    }

    public int size() {
        return size;
    }

    public long word(int row, int word) {
        return columns[word][row];
    }

    public int setOf(int row) {
        return (int) columns[keys.words()][row];
    }

    public void unpack(int row, int[] tokens) {
        for (int word = 0; word < key.length; word++) {
            key[word] = columns[word][row];
        }
        keys.unpack(key, tokens);
    }

    /** Adds a marking if it fits the keys, and returns whether it does. */
    boolean add(int[] tokens, int set) {
        if (!keys.pack(tokens, key)) {
            return false;
        }
        if (size == columns[0].length) {
            Arrays.setAll(columns, column -> Arrays.copyOf(columns[column], 2 * size + 1));
        }
        for (int word = 0; word < key.length; word++) {
            columns[word][size] = key[word];
        }
        columns[key.length][size++] = set;
        return true;
    }

    /** Returns the same markings under other keys, which have room for them and give each place another index. */
    public KeyedMarkings under(MarkingKeys other, IntUnaryOperator places) {
        KeyedMarkings copy = new KeyedMarkings(other, size);
        int[] indexes = IntStream.range(0, keys.placeCount()).map(places).toArray();
        int[] tokens = new int[indexes.length];
        int[] moved = new int[indexes.length];
        for (int row = 0; row < size; row++) {
            unpack(row, tokens);
            for (int place = 0; place < tokens.length; place++) {
                moved[indexes[place]] = tokens[place];
            }
            checkArgument(copy.add(moved, setOf(row)), "the keys are too narrow");
        }
        return copy;
    }

    public void sort() {
        LongArrays.radixSort(columns, 0, size);
    }

    /** Neighbours differ little. So each word is written as its difference from the last, and like bytes of those together. */
    void write(NumberWriter out) {
        out.writeList(keys.widths()).write(size);
        byte[] plane = new byte[size];
        for (int word = 0; word < key.length; word++) {
            long[] column = columns[word];
            for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
                for (int row = 0; row < size; row++) {
                    plane[row] = (byte) ((column[row] - (row == 0 ? 0 : column[row - 1])) >>> shift);
                }
                out.writeBytes(plane);
            }
        }
        for (int row = 0; row < size; row++) {
            out.write(setOf(row));
        }
    }

    static KeyedMarkings read(NumberReader in) {
        MarkingKeys keys = new MarkingKeys(in.readInts());
        int size = in.readInt();
        KeyedMarkings read = new KeyedMarkings(keys, size);
        read.size = size;
        for (int word = 0; word < keys.words(); word++) {
            long[] column = read.columns[word];
            for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
                byte[] plane = in.readBytes();
                for (int row = 0; row < size; row++) {
                    column[row] |= Byte.toUnsignedLong(plane[row]) << shift;
                }
            }
            for (int row = 1; row < size; row++) {
                column[row] += column[row - 1];
            }
        }
        for (int row = 0; row < size; row++) {
            read.columns[keys.words()][row] = in.readInt();
        }
        return read;
    }
}
