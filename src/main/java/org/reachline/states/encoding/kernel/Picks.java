package org.reachline.states.encoding.kernel;

/**
 * Turns a mask for each state of a block into one list, by state and then by bit: in that order a state tends to be
 * reached first with its best hint. One thread uses it at a time.
 */
public final class Picks {
    private static final int BIT_WIDTH = 6;

    /** So many bits of a mask are listed whether it has them or not, since a loop over them could not be predicted. */
    private static final int AT_ONCE = 4;

    private final int[] owners = new int[StateBlock.CAPACITY + 1];
    private final char[] picks = new char[StateBlock.CAPACITY * Long.SIZE + AT_ONCE];

    /** Lists the bits of the first {@code size} masks that are also in {@code among}, and returns their number. */
    public int list(long[] masks, int size, long among) {
        int open = 0;
        for (int index = 0; index < size; index++) {
            owners[open] = index;
            open += oneUnlessZero(masks[index] & among);
        }
        int count = 0;
        for (int position = 0; position < open; position++) {
            int owner = owners[position];
            long rest = masks[owner] & among;
            int next = count;
            count += Long.bitCount(rest);
            for (int pick = 0; pick < AT_ONCE; pick++) {
                rest = take(owner, rest, next++);
            }
            while (rest != 0) {
                rest = take(owner, rest, next++);
            }
        }
        return count;
    }

    /** Makes a pick of the lowest bit, and returns the other bits. */
    private long take(int owner, long bits, int pick) {
        picks[pick] = (char) (owner << BIT_WIDTH | Long.numberOfTrailingZeros(bits));
        return bits & (bits - 1);
    }

    /** Returns the index in its block of a pick's state. */
    public int state(int pick) {
        return picks[pick] >>> BIT_WIDTH;
    }

    public int bit(int pick) {
        return picks[pick] & (Long.SIZE - 1);
    }

    /** Compiles to arithmetic, not to a branch. */
    public static int oneUnlessZero(long value) {
        return (int) ((value | -value) >>> (Long.SIZE - 1));
    }
}
