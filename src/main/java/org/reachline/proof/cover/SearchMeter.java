package org.reachline.proof.cover;

import java.util.BitSet;
import java.util.function.Supplier;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;

/**
 * Counts what all parts of one search use: the bytes of their objects, and their steps. It {@link Interruption#poll polls} after a little of
 * either, so whatever is counted can be stopped. One thread uses it at a time.
 */
final class SearchMeter {
    /** About what an object with a few fields takes, or the head of an array, with a reference to it. */
    static final int OBJECT_BYTES = 32;

    /** An entry of a hash table, without its key and its value. */
    static final int ENTRY_BYTES = 48;

    private static final long BYTES_AT_ONCE = 1 << 16;
    private static final long STEPS_PER_POLL = 1 << 12;

    /** Large arrays are taken from it directly. */
    final MemoryAccount memory;

    private long chargedBytes;

    /** It never falls, since dropped objects stay on the heap for a while. */
    private long paidBytes;

    private long unpolledSteps;

    SearchMeter(MemoryAccount memory) {
        this.memory = memory;
    }

    static long bytesOfInts(long length) {
        return OBJECT_BYTES + length * Integer.BYTES;
    }

    static long bytesOf(BitSet set) {
        return 2L * OBJECT_BYTES + set.size() / Byte.SIZE;
    }

    /** Counts objects that the search keeps. Throws as {@link MemoryAccount#take} does. */
    void charge(long bytes) {
        chargedBytes += bytes;
        if (chargedBytes - paidBytes >= BYTES_AT_ONCE) {
            Interruption.poll();
            memory.take(chargedBytes - paidBytes);
            paidBytes = chargedBytes;
        }
    }

    /** Takes back a charge for objects that have been dropped. */
    void refund(long bytes) {
        chargedBytes -= bytes;
    }

    /** Does some work, which drops all that it has been charged for when it ends. */
    <T> T briefly(Supplier<T> work) {
        long before = chargedBytes;
        T result = work.get();
        chargedBytes = before;
        return result;
    }

    /** Counts steps that each take about as long as a move from a zone. */
    void tick(long steps) {
        unpolledSteps += steps;
        if (unpolledSteps >= STEPS_PER_POLL) {
            unpolledSteps = 0;
            Interruption.poll();
        }
    }
}
