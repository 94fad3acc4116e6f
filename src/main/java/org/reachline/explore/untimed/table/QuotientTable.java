package org.reachline.explore.untimed.table;

import static com.google.common.base.Preconditions.checkState;

import java.lang.foreign.Arena;
import java.util.Arrays;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.memory.RawMemory;

/**
 * An exact set of well-mixed keys that stores only the bits that a key's slot does not imply. Used by one thread.
 *
 * <p>A key times the number of slots splits into a home slot and a remainder. A slot holds the distance from home plus
 * one, above the inverted remainder, and then the key's tail: the words of a state after its first. Slots stay sorted
 * by key, so a search stops at the first smaller value (an empty slot is 0), and doubling is one sequential pass.
 *
 * <p>A search is the address of a slot and the head that its key would have there. Heads only move away from their
 * homes, so a search that has passed only smaller keys stays valid while others are added.
 */
final class QuotientTable implements AutoCloseable {
    // At a load of 0.8, a distance of 127 has a probability below 2^-80.
    static final int DISTANCE_BITS = 7;
    static final long END = -1;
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
    private final SlotWindow window;
    private final long limit;
    private final long bytes;
    private final Arena arena;
    private final long base;

    /** For each rest of a division by the odd factor of the slots, what it adds to a key. */
    private final int[] roundedRests;

    private long size;

    /** Of {@link #size}, the keys that an unfinished sifting has removed. They make no room in the slots ahead of it. */
    private long siftedOut;

    /** The slots are at least 128, are a power of 2 times a number under 16, and with the remainder's bits they tell all keys apart. */
    QuotientTable(MemoryPool memory, long slots, int remainderBits, int tailBytes) {
        this.memory = memory;
        this.slots = slots;
        this.remainderBits = remainderBits;
        this.tailBytes = tailBytes;
        oneStep = 1L << remainderBits;
        headBytes = Math.ceilDiv(remainderBits + DISTANCE_BITS, Byte.SIZE);
        headMask = RawMemory.lowBits(headBytes * Byte.SIZE);
        slotBytes = headBytes + tailBytes;
        window = new SlotWindow(headBytes, remainderBits);
        limit = remainderBits == 0 ? Long.MAX_VALUE : (long) (slots * MAX_LOAD);
        int numerator = Math.toIntExact(slots >>> Long.numberOfTrailingZeros(slots));
        roundedRests = new int[numerator];
        Arrays.setAll(roundedRests, rest -> Math.ceilDiv(rest * Integer.highestOneBit(numerator), numerator));
        bytes = (slots + SPARE_SLOTS) * slotBytes + Long.BYTES;
        memory.reserveOffHeap(bytes);
        arena = Arena.ofConfined();
        try {
            base = arena.allocate(bytes).address();
        } catch (OutOfMemoryError e) {
            close();
            throw e;
        }
    }

    boolean hasRoomFor(int keys) {
        return keys <= limit - size;
    }

    long memoryBytes() {
        return bytes;
    }

    int slotBytes() {
        return slotBytes;
    }

    /** Returns what a head gains from one slot to the next. */
    long oneStep() {
        return oneStep;
    }

    /** Returns the address at which the search for a key starts. Keys fill a long from its top. */
    long home(long key) {
        return base + Math.unsignedMultiplyHigh(key, slots) * slotBytes;
    }

    long headAtHome(long key) {
        return oneStep | ~(key * slots) >>> 1 >>> (Long.SIZE - 1 - remainderBits);
    }

    /** Adds the key of a search, which has no tail, and returns whether it is new. */
    boolean add(long at, long head) {
        long found = headAt(at);
        while (found > head) {
            at += slotBytes;
            head += oneStep;
            found = headAt(at);
        }
        return found != head && added(fits(head) && window.insert(at, head));
    }

    /** Adds the key of a search, whose tail starts at {@code words[tail]}, and returns whether it is new. */
    boolean add(long at, long head, long[] words, int tail) {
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
        return added(fits(written));
    }

    /** Removes the key of a search that is still at its home, and returns whether it was there. Any tail starts at {@code words[tail]}. */
    boolean remove(long at, long head, long[] words, int tail) {
        for (long found; (found = headAt(at)) >= head; at += slotBytes, head += oneStep) {
            if (found == head && (tailBytes == 0 || hasTail(at + headBytes, words, tail))) {
                closeGap(at);
                size--;
                return true;
            }
        }
        return false;
    }

    /** Moves the keys after a slot one step nearer to their homes, up to the first that is at its own. */
    private void closeGap(long gap) {
        for (long next; (next = headAt(gap + slotBytes)) >= 2 * oneStep; gap += slotBytes) {
            if (tailBytes != 0) {
                RawMemory.move(gap + slotBytes + headBytes, gap + headBytes, tailBytes);
            }
            setHead(gap, next - oneStep);
        }
        setHead(gap, 0);
    }

    private boolean fits(long head) {
        return head >>> remainderBits < SPARE_SLOTS;
    }

    private boolean added(boolean distancesFit) {
        checkState(distancesFit, "a key lies too far from its home slot");
        size++;
        return true;
    }

    long headAt(long address) {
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

    /** Says what becomes of a key. The tail is only valid during the call. */
    @FunctionalInterface
    interface Filter {
        boolean removes(long key, long tailAddress);
    }

    /**
     * Shows a filter the keys of about {@code count} slots, from one on, and removes those that it names. Keys may be
     * added between calls, since they only push others further on.
     *
     * @return the slot at which to go on, or {@link #END}
     */
    long sift(long firstSlot, int count, Filter filter) {
        long free = firstSlot;
        for (long slot = firstSlot; slot < slots + SPARE_SLOTS; slot++) {
            long from = base + slot * slotBytes;
            long head = headAt(from);
            long home = slot + 1 - (head >>> remainderBits);
            if (home >= slot && slot - firstSlot >= count) {
                return slot;
            }
            if (head == 0) {
                continue;
            }
            long target = Math.max(home, free);
            if (filter.removes(keyOf(home, head), from + headBytes)) {
                siftedOut++;
                setHead(from, 0);
                continue;
            }
            if (target != slot) {
                long to = base + target * slotBytes;
                RawMemory.move(from + headBytes, to + headBytes, tailBytes);
                setHead(to, head - (slot - target) * oneStep);
                setHead(from, 0);
            }
            free = target + 1;
        }
        size -= siftedOut;
        siftedOut = 0;
        return END;
    }

    private void setHead(long address, long head) {
        RawMemory.set(address, (RawMemory.get(address) & ~headMask) | head);
    }

    /** Undoes {@link #home} and {@link #headAtHome}, which multiply by a fraction from 1 to 2 and round down. */
    private long keyOf(long home, long head) {
        long product = home << remainderBits | (~head & (oneStep - 1));
        long numerator = roundedRests.length;
        long whole = product / numerator;
        long key = whole * Long.highestOneBit(numerator) + roundedRests[(int) (product - whole * numerator)];
        return key << (Long.numberOfLeadingZeros(slots) + 1 - remainderBits);
    }

    /** Returns a table of twice the slots with the same keys, and closes this one. */
    QuotientTable doubled() {
        QuotientTable larger = new QuotientTable(memory, 2 * slots, remainderBits - 1, tailBytes);
        long free = 0;
        for (long slot = 0; slot < slots + SPARE_SLOTS; slot++) {
            long from = base + slot * slotBytes;
            long head = headAt(from);
            // No branch asks whether the slot is empty: an empty one writes 0 to the next free slot, which stays free.
            long allOnesIfUsed = -head >> (Long.SIZE - 1);
            long home = 2 * (slot + 1 - (head >>> remainderBits)) + (~head >>> larger.remainderBits & 1);
            long crowding = (free - home) & allOnesIfUsed;
            long target = free - (crowding & crowding >> (Long.SIZE - 1));
            long to = larger.base + target * larger.slotBytes;
            long moved = (target - home + 1) << larger.remainderBits | (head & (larger.oneStep - 1));
            RawMemory.set(to, moved & allOnesIfUsed);
            if (tailBytes != 0 && head != 0) {
                RawMemory.move(from + headBytes, to + larger.headBytes, tailBytes);
            }
            free = target - allOnesIfUsed;
        }
        larger.size = size;
        larger.siftedOut = siftedOut;
        close();
        return larger;
    }

    @Override
    public void close() {
        arena.close();
        memory.releaseOffHeap(bytes);
    }
}
