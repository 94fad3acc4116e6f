package org.reachline.platform.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Reads what a {@link NumberWriter} wrote. Not thread-safe. */
public final class NumberReader {
    private final byte[] bytes;
    private int position;

    public NumberReader(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Begins within the bytes. */
    public NumberReader(byte[] bytes, int position) {
        this(bytes);
        this.position = position;
    }

    public int position() {
        return position;
    }

    public boolean atEnd() {
        return position == bytes.length;
    }

    public long readLong() {
        long number = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            number |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return number;
            }
        }
    }

    public int readInt() {
        return Math.toIntExact(readLong());
    }

    /** Reads what {@link NumberWriter#writeWord} wrote. */
    public int readWord() {
        position += Integer.BYTES;
        return (int) NumberWriter.WORDS.get(bytes, position - Integer.BYTES);
    }

    /** Reads what {@link NumberWriter#writeBytes} wrote. */
    public byte[] readBytes() {
        return readBytes(readInt());
    }

    public byte[] readBytes(int length) {
        position += length;
        return Arrays.copyOfRange(bytes, position - length, position);
    }

    /** Reads what {@link NumberWriter#writeList} wrote. */
    public int[] readInts() {
        int[] numbers = new int[readInt()];
        Arrays.setAll(numbers, _ -> readInt());
        return numbers;
    }

    public boolean readFlag() {
        return readLong() != 0;
    }

    /** Reads how many items there are, and then each. */
    public <T> List<T> readList(Supplier<T> readItem) {
        List<T> items = new ArrayList<>();
        for (int left = readInt(); left > 0; left--) {
            items.add(readItem.get());
        }
        return List.copyOf(items);
    }
}
