package org.reachline.explore.untimed.table;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Unchecked little-endian access to native memory. Callers keep their addresses inside what they allocated. */
final class RawMemory {
    @SuppressWarnings("restricted") // A constant segment spares each probe the bounds and liveness checks.
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private RawMemory() {}

    static long get(long address) {
        return ALL.get(WORD, address);
    }

    static void set(long address, long value) {
        ALL.set(WORD, address, value);
    }

    /** Copies bytes between ranges that may overlap. */
    static void move(long from, long to, long bytes) {
        MemorySegment.copy(ALL, from, ALL, to, bytes);
    }

    /** Returns a mask of the lowest 1 to 64 bits. */
    static long lowBits(int bits) {
        return -1L >>> (Long.SIZE - bits);
    }
}
