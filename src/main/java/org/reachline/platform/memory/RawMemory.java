package org.reachline.platform.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Unchecked little-endian access to native memory. Callers keep their addresses inside what they allocated. */
public final class RawMemory {
    @SuppressWarnings("restricted") // A constant segment spares each probe the bounds and liveness checks.
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private static final ValueLayout.OfInt HALF = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private RawMemory() {}

    public static long get(long address) {
        return ALL.get(WORD, address);
    }

    public static void set(long address, long value) {
        ALL.set(WORD, address, value);
    }

    public static int getInt(long address) {
        return ALL.get(HALF, address);
    }

    public static void setInt(long address, int value) {
        ALL.set(HALF, address, value);
    }

    /** Copies a part of an array to an address. */
    public static void copy(byte[] bytes, int from, long to, int length) {
        MemorySegment.copy(bytes, from, ALL, ValueLayout.JAVA_BYTE, to, length);
    }

    public static void clear(long address, long bytes) {
        ALL.asSlice(address, bytes).fill((byte) 0);
    }

    /** Copies bytes between ranges that may overlap. */
    public static void move(long from, long to, long bytes) {
        MemorySegment.copy(ALL, from, ALL, to, bytes);
    }

    /** Returns a mask of the lowest 1 to 64 bits. */
    public static long lowBits(int bits) {
        return -1L >>> (Long.SIZE - bits);
    }
}
