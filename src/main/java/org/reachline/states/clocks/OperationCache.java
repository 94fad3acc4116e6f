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

    OperationCache(MemoryAccount memory) {
        this.memory = memory;
        keysAndValues = memory.newLongs(2 << bits);
    }

    /** The set is not empty, so no key is 0. */
    static long key(int set, int operand) {
        return (long) set << Integer.SIZE | operand;
    }

    /** A slot is valid until the cache is cleared. */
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
    }

    /** Forgets everything, and takes on a {@link CacheSize}. */
    void clear(int newBits) {
        if (newBits == bits) {
            clear();
        } else {
            bits = newBits;
            memory.free(keysAndValues);
            keysAndValues = memory.newLongs(2L << bits);
        }
    }

    void clear() {
        Arrays.fill(keysAndValues, 0);
    }
}
