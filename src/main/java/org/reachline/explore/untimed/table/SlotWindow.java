package org.reachline.explore.untimed.table;

import org.reachline.platform.memory.RawMemory;

/**
 * Moves on as many of a {@link QuotientTable}'s slots as one long holds in one go, where slots have no tails. A loop
 * over single slots would mostly end at a branch that cannot be predicted. Immutable.
 */
final class SlotWindow {
    private final int slotBits;
    private final int bytes;
    private final long mask;

    // Each of these has one bit in every slot of the window.
    private final long lowest;
    private final long highest;
    private final long steps;
    private final long highestOfDistance;

    SlotWindow(int slotBytes, int remainderBits) {
        slotBits = slotBytes * Byte.SIZE;
        bytes = Long.BYTES / slotBytes * slotBytes;
        mask = RawMemory.lowBits(bytes * Byte.SIZE);
        lowest = Long.divideUnsigned(mask, RawMemory.lowBits(slotBits));
        highest = lowest << (slotBits - 1);
        steps = lowest << remainderBits;
        highestOfDistance = steps << (QuotientTable.DISTANCE_BITS - 1);
    }

    /**
     * Puts a head into a slot, and moves each head from there up to the next empty slot one slot further from its home.
     *
     * @return whether every distance still fits its bits
     */
    boolean insert(long address, long head) {
        long at = address;
        long carried = head;
        long word = RawMemory.get(at);
        long clearedBits = 0;
        while (emptySlots(word) == 0) {
            // Loading before the overlapping store spares the processor a stall.
            long next = RawMemory.get(at + bytes);
            clearedBits |= shift(at, word, carried, mask);
            carried = ((word + steps) & mask) >>> (bytes * Byte.SIZE - slotBits);
            at += bytes;
            word = next;
        }
        long empty = emptySlots(word);
        clearedBits |= shift(at, word, carried, empty ^ (empty - 1));
        return (clearedBits & highestOfDistance) == 0;
    }

    /** Returns 0 if no slot is empty, and otherwise bits of which the lowest is the top of the first empty slot. */
    private long emptySlots(long word) {
        return (word - lowest) & ~word & highest;
    }

    /** Rewrites the {@code changed} bits, and returns those of them that counting the distances up has cleared. */
    private long shift(long at, long word, long firstHead, long changed) {
        long further = word + steps;
        long shifted = further << 1 << (slotBits - 1) | firstHead;
        RawMemory.set(at, (shifted & changed) | (word & ~changed));
        return word & ~further & changed;
    }
}
