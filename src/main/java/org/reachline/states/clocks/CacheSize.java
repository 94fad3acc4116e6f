package org.reachline.states.clocks;

import com.google.common.math.LongMath;
import java.math.RoundingMode;

/**
 * Chooses the size of a store's caches, as a power of 2. Most hits come within one operation, so a cache must hold what
 * one operation finds. Any more is slower, since a miss in the processor's cache costs more than most results. It starts
 * small and doubles at most once a collection, so that a small task never pays for large tables.
 */
final class CacheSize {
    static final int FIRST_BITS = 9;

    private static final int USUAL_BITS = 10;
    private static final int MOST_BITS = 17;

    /** An entry in each of a store's caches takes some 120 bytes, and they may have a quarter of the memory. */
    private static final int MEMORY_PER_ENTRY = 480;

    private final int mostBits;
    private int bits = FIRST_BITS;
    private long operations;

    CacheSize(long memoryBytes) {
        mostBits =
                Math.clamp(LongMath.log2(memoryBytes / MEMORY_PER_ENTRY + 1, RoundingMode.DOWN), USUAL_BITS, MOST_BITS);
    }

    void countOperation() {
        operations++;
    }

    /** Returns the next size, given how many words of nodes the operations have made since the last call. */
    int next(long words) {
        long entries = words / Math.max(1, operations);
        operations = 0;
        int wanted = Math.clamp(Long.SIZE - Long.numberOfLeadingZeros(entries), USUAL_BITS, mostBits);
        bits += Integer.signum(wanted - bits);
        return bits;
    }
}
