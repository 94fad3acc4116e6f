package org.reachline.states.encoding.kernel;

import org.reachline.states.markings.PackedField;
import org.reachline.states.markings.PlaceGroup;

/** A run of at most 32 bits inside one word of a packed state. */
public record Slot(int word, int shift, int width) {
    public long mask() {
        return (1L << width) - 1;
    }

    /** Reads the slot of the state that starts at {@code states[start]}. */
    public long read(long[] states, int start) {
        return (states[start + word] >>> shift) & mask();
    }

    /** Sets a slot that holds 0 to a value that fits. */
    public void fill(long[] states, int start, long value) {
        states[start + word] |= value << shift;
    }

    /** Returns the slot as the field of a group of places. */
    public PackedField holding(PlaceGroup group) {
        return new PackedField(word * Long.SIZE + shift, width, group);
    }

    /** Hands out slots from low bits to high. */
    public static final class Allocator {
        private int nextBit;

        public Allocator(int firstBit) {
            nextBit = firstBit;
        }

        public Slot next(int width) {
            if (width == 0) {
                return new Slot(0, 0, 0);
            }
            if (nextBit % Long.SIZE + width > Long.SIZE) {
                nextBit += Long.SIZE - nextBit % Long.SIZE;
            }
            Slot slot = new Slot(nextBit / Long.SIZE, nextBit % Long.SIZE, width);
            nextBit += width;
            return slot;
        }

        /** Returns the position after the last slot. */
        public int end() {
            return nextBit;
        }
    }
}
