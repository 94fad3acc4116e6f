package org.reachline.states.markings;

/**
 * The bits of a packed marking that hold the number of a group of places. They lie within one long. Two fields have the
 * same bits or none in common.
 *
 * @param bit the lowest, counted from that of the first long
 * @param width at most 31, and 0 if the number is always 0
 */
public record PackedField(int bit, int width, PlaceGroup group) {
    /** Returns the index of its long. */
    public int word() {
        return bit / Long.SIZE;
    }

    /** Returns its number, given that long. */
    public int valueIn(long word) {
        return (int) (word >>> bit) & mask();
    }

    int mask() {
        return (int) ((1L << width) - 1);
    }
}
