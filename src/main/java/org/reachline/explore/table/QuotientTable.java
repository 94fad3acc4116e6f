package org.reachline.explore.table;

import static com.google.common.base.Preconditions.checkState;

import java.lang.foreign.Arena;
import org.reachline.task.MemoryPool;

/**
 * An exact set of well-mixed keys that stores only the bits that a key's slot does not imply. Used by one thread.
 *
 * <p>A key times the number of slots splits into a home slot and a remainder. A slot holds the distance from home plus
 * one, above the inverted remainder, and then the key's tail: the words of a state after its first. Slots stay sorted
 * by key, so a search stops at the first smaller value (an empty slot is 0), and doubling is one sequential pass.
 */
final class QuotientTable implements AutoCloseable {
    // At a load of 0.8, a distance of 127 has a probability below 2^-80.
    private static final int DISTANCE_BITS = 7;
    private static final int SPARE_SLOTS = 1 << DISTANCE_BITS;
    private static final double MAX_LOAD = 0.8;

    private final MemoryPool memory;
    private final long slots;
    private final int remainderBits;
    private final long oneStep;
    private final long headMask;
    private final int headBytes;
    private final int tailBytes;
    private final int slotBytes;
    private final long limit;
    private final long bytes;
    private final Arena arena;
    private final long base;
    private long size;

    /** The slots are at least 128, and with the remainder's bits they tell all keys apart. */
    QuotientTable(MemoryPool memory, long slots, int remainderBits, int tailBytes) {
        this.memory = memory;
        this.slots = slots;
        this.remainderBits = remainderBits;
        this.tailBytes = tailBytes;
        oneStep = 1L << remainderBits;
        headBytes = Math.ceilDiv(remainderBits + DISTANCE_BITS, Byte.SIZE);
        headMask = RawMemory.lowBits(headBytes * Byte.SIZE);
        slotBytes = headBytes + tailBytes;
        limit = remainderBits == 0 ? Long.MAX_VALUE : (long) (slots * MAX_LOAD);
        bytes = (slots + SPARE_SLOTS) * slotBytes + Long.BYTES;
        memory.reserve(bytes);
        arena = Arena.ofConfined();
        try {
            base = arena.allocate(bytes).address();
        } catch (OutOfMemoryError e) {
            close();
            throw e;
        }
    }

    boolean full() {
        return size >= limit;
    }

    /** Returns the address at which the search for a key starts. Keys fill a long from its top. */
    long home(long key) {
        return base + Math.unsignedMultiplyHigh(key, slots) * slotBytes;
    }

    private long headAtHome(long key) {
        return oneStep | ~(key * slots) >>> 1 >>> (Long.SIZE - 1 - remainderBits);
    }

    /** Adds a key that has no tail, and returns whether it is new. */
    boolean add(long key) {
        long at = home(key);
        long head = headAtHome(key);
        long word = RawMemory.get(at);
        while ((word & headMask) > head) {
            at += slotBytes;
            head += oneStep;
            word = RawMemory.get(at);
        }
        if ((word & headMask) == head) {
            return false;
        }
        long written = head;
        while ((word & headMask) != 0) {
            // Loading before the overlapping store spares the processor a stall.
            long next = RawMemory.get(at + slotBytes);
            RawMemory.set(at, (word & ~headMask) | head);
            head = (word & headMask) + oneStep;
            written |= head;
            at += slotBytes;
            word = next;
        }
        RawMemory.set(at, word | head);
        return added(written);
    }

    /** Adds a key whose tail starts at {@code words[tail]}, and returns whether it is new. */
    boolean add(long key, long[] words, int tail) {
        long at = home(key);
        long head = headAtHome(key);
        for (long found; (found = headAt(at)) >= head; at += slotBytes, head += oneStep) {
            if (found == head && hasTail(at + headBytes, words, tail)) {
                return false;
            }
        }
        long written = head;
        long end = at;
        for (; headAt(end) != 0; end += slotBytes) {
            written |= headAt(end) + oneStep;
            RawMemory.set(end, RawMemory.get(end) + oneStep);
        }
        if (end != at) {
            RawMemory.move(at, at + slotBytes, end - at);
        }
        long after = RawMemory.get(at + slotBytes);
        RawMemory.set(at, head);
        for (int done = 0; done < tailBytes; done += Long.BYTES) {
            RawMemory.set(at + headBytes + done, words[tail + done / Long.BYTES]);
        }
        RawMemory.set(at + slotBytes, after);
        return added(written);
    }

    private boolean added(long headsWritten) {
        checkState(headsWritten >>> remainderBits < SPARE_SLOTS, "a key lies too far from its home slot");
        size++;
        return true;
    }

    private long headAt(long address) {
        return RawMemory.get(address) & headMask;
    }

    private boolean hasTail(long address, long[] words, int tail) {
        int last = (tailBytes - 1) / Long.BYTES;
        for (int word = 0; word < last; word++) {
            if (RawMemory.get(address + (long) word * Long.BYTES) != words[tail + word]) {
                return false;
            }
        }
        long mask = RawMemory.lowBits((tailBytes - last * Long.BYTES) * Byte.SIZE);
        return (RawMemory.get(address + (long) last * Long.BYTES) & mask) == words[tail + last];
    }

    /** Returns a table of twice the slots with the same keys, and closes this one. */
    QuotientTable doubled() {
        QuotientTable larger = new QuotientTable(memory, 2 * slots, remainderBits - 1, tailBytes);
        long free = 0;
        for (long slot = 0; slot < slots + SPARE_SLOTS; slot++) {
            long from = base + slot * slotBytes;
            long head = headAt(from);
            if (head != 0) {
                long home = 2 * (slot + 1 - (head >>> remainderBits)) + (~head >>> larger.remainderBits & 1);
                long target = Math.max(home, free);
                long to = larger.base + target * larger.slotBytes;
                RawMemory.set(to, (target - home + 1) << larger.remainderBits | (head & (larger.oneStep - 1)));
                if (tailBytes != 0) {
                    RawMemory.move(from + headBytes, to + larger.headBytes, tailBytes);
                }
                free = target + 1;
            }
        }
        larger.size = size;
        close();
        return larger;
    }

    @Override
    public void close() {
        arena.close();
        memory.release(bytes);
    }
}
