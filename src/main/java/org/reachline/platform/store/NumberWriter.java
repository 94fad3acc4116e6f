package org.reachline.platform.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/** Writes non-negative numbers in seven bits a byte, so that equal sequences give equal bytes. Not thread-safe. */
public final class NumberWriter {
    static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_NUMBER_BYTES = 10;

    private byte[] bytes = new byte[64];
    private int length;

    public NumberWriter write(long number) {
        reserve(MAX_NUMBER_BYTES);
        if (number >>> 7 == 0) {
            bytes[length++] = (byte) number;
        } else if (number >>> 28 == 0) {
            writeUpToFourBytes((int) number);
        } else {
            long rest = number;
            for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
                bytes[length++] = (byte) (rest | 0x80);
            }
            bytes[length++] = (byte) rest;
        }
        return this;
    }

    /** It takes no branch, since the processor could not guess the length. */
    private void writeUpToFourBytes(int number) {
        int more = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(number)) / 7;
        int spread = (number & 0x7F) | (number << 1 & 0x7F00) | (number << 2 & 0x7F_0000) | (number << 3 & 0x7F00_0000);
        WORDS.set(bytes, length, spread | (0x80_8080 >>> (Byte.SIZE * (3 - more))));
        length += more + 1;
    }

    /** Writes all 32 bits in four bytes. */
    public NumberWriter writeWord(int word) {
        reserve(Integer.BYTES);
        WORDS.set(bytes, length, word);
        length += Integer.BYTES;
        return this;
    }

    public void writeWords(int[] words, int from, int count) {
        reserve(count * Integer.BYTES);
        byte[] target = bytes;
        int end = length;
        for (int index = from; index < from + count; index++, end += Integer.BYTES) {
            WORDS.set(target, end, words[index]);
        }
        length = end;
    }

    /** Replaces the word that was written at some {@link #length}. */
    public void rewriteWord(int at, int word) {
        WORDS.set(bytes, at, word);
    }

    public NumberWriter write(boolean flag) {
        return write(flag ? 1 : 0);
    }

    /** Writes how many numbers there are, and then each. */
    public NumberWriter writeList(int[] numbers) {
        write(numbers.length);
        for (int number : numbers) {
            write(number);
        }
        return this;
    }

    /** Writes how many parts there are, and then each, in an order that depends only on their contents. */
    public <T> NumberWriter writeUnordered(Collection<T> parts, BiConsumer<T, NumberWriter> writePart) {
        if (parts.size() < 2) {
            write(parts.size());
            for (T part : parts) {
                writePart.accept(part, this);
            }
            return this;
        }
        List<byte[]> written = new ArrayList<>(parts.size());
        NumberWriter writer = new NumberWriter();
        for (T part : parts) {
            writePart.accept(part, writer.clear());
            written.add(writer.toBytes());
        }
        written.sort(Arrays::compareUnsigned);
        write(written.size());
        for (byte[] part : written) {
            append(part);
        }
        return this;
    }

    /** Writes how many bytes there are, and then them. */
    public NumberWriter writeBytes(byte[] part) {
        write(part.length).append(part);
        return this;
    }

    private void append(byte[] part) {
        reserve(part.length);
        System.arraycopy(part, 0, bytes, length, part.length);
        length += part.length;
    }

    public int length() {
        return length;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, length);
    }

    /** Returns its bytes without copying them. They last until it is used again. */
    public ByteBuffer view() {
        return ByteBuffer.wrap(bytes, 0, length);
    }

    /** Begins anew, and keeps its room. */
    public NumberWriter clear() {
        length = 0;
        return this;
    }

    private void reserve(int moreBytes) {
        if (moreBytes > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + moreBytes));
        }
    }
}
