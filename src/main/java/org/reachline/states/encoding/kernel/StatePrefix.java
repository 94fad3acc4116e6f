package org.reachline.states.encoding.kernel;

/**
 * The lowest bits of every packed state of a task: the hint, then the configuration's index.
 *
 * @param hintBits at most 16
 */
public record StatePrefix(int hintBits, int configurations) {
    /** Returns the number of bits that hold the values from 0 to {@code largest}. */
    public static int bitsFor(long largest) {
        return Long.SIZE - Long.numberOfLeadingZeros(largest);
    }

    /** Returns the position at which a configuration's own bits start. */
    public int bits() {
        return hintBits + bitsFor(configurations - 1);
    }

    public long hintMask() {
        return (1L << hintBits) - 1;
    }

    /** Returns the first word of a configuration's state before its own bits are set. */
    public long blank(int configuration) {
        return (long) configuration << hintBits;
    }

    public int configurationOf(long firstWord) {
        return (int) ((firstWord & ((1L << bits()) - 1)) >>> hintBits);
    }
}
