package org.reachline.states.clocks;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import org.reachline.platform.memory.MemoryAccount;

/**
 * Chooses the size of a store's caches, as a power of 2. Most hits come within one operation, so a cache must hold what
 * one operation finds. Any more is slower, since a miss in the processor's cache costs more than most results. It starts
 * small and doubles at most once a collection, so that a small task never pays for large tables.
 */
final class CacheSize {
    static final int FIRST_BITS = 9;

    /** A cache that is overrun grows by this many bits at once, and returns to its size at the next collection. */
    static final int BITS_PER_GROWTH = 2;

    /** A cache is overrun by four times as many results as it has entries, and by at least so many. */
    private static final int LEAST_OVERRUN = 1 << 15;

    private static final int MOST_BITS_IF_OVERRUN = 21;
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

    /**
     * Whether a cache has taken so many results since it was cleared that it should grow now. One operation can be far larger than all before
     * it. With caches of their size it would find each result again and again, and fill the memory with equal nodes.
     */
    static boolean isOverrun(int additions, int bits, MemoryAccount memory) {
        return additions == Math.max(LEAST_OVERRUN, 4 << bits)
                && bits + BITS_PER_GROWTH <= MOST_BITS_IF_OVERRUN
                && memory.roomBytes() > (long) MEMORY_PER_ENTRY << bits;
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
