package org.reachline.states.clocks;

import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;

/**
 * Remembers recent results. Whole keys are compared, so a collision costs only the result that it displaces. One thread
 * uses it at a time.
 */
final class OperationCache {
    private final MemoryAccount memory;
    private long[] keysAndValues;
    private int bits = CacheSize.FIRST_BITS;

    /** How many results it has taken at its present size, since it was cleared. */
    private int additions;

    OperationCache(MemoryAccount memory) {
        this.memory = memory;
        keysAndValues = memory.newLongs(2 << bits);
    }

    /** The set is not empty, so no key is 0. */
    static long key(int set, int operand) {
        return (long) set << Integer.SIZE | operand;
    }

    /** A slot may be used until the cache is cleared. If it has grown meanwhile, the result will merely not be found. */
    int slot(long key) {
        return (int) ((key * 0x9E3779B97F4A7C15L) >>> -bits) << 1;
    }

    boolean holds(int slot, long key) {
        return keysAndValues[slot] == key;
    }

    long value(int slot) {
        return keysAndValues[slot + 1];
    }

    void put(int slot, long key, long value) {
        keysAndValues[slot] = key;
        keysAndValues[slot + 1] = value;
        if (CacheSize.isOverrun(++additions, bits, memory)) {
            clear(bits + CacheSize.BITS_PER_GROWTH);
        }
    }

    /** Forgets everything, and takes on a {@link CacheSize}. */
    void clear(int newBits) {
        if (newBits == bits) {
            clear();
        } else {
            bits = newBits;
            additions = 0;
            memory.free(keysAndValues);
            keysAndValues = memory.newLongs(2L << bits);
        }
    }

    void clear() {
        additions = 0;
        Arrays.fill(keysAndValues, 0);
    }
}
