package org.reachline.encoding.kernel;

/**
 * Turns a mask for each state of a block into one list, by state and then by bit: in that order a state tends to be
 * reached first with its best hint. It fills the list by going round the states, since a loop over each mask would end
 * at a branch that cannot be predicted. One thread uses it at a time.
 */
public final class Picks {
    private static final int BIT_WIDTH = 6;

    private int[] picks = new int[StateBlock.CAPACITY];
    private final long[] rests = new long[StateBlock.CAPACITY + 1];
    private final int[] owners = new int[StateBlock.CAPACITY + 1];
    private final int[] firstPicks = new int[StateBlock.CAPACITY];

    /** Lists the bits of the first {@code size} masks that are also in {@code among}, and returns their number. */
    public int list(long[] masks, int size, long among) {
        int open = 0;
        int count = 0;
        for (int index = 0; index < size; index++) {
            long rest = masks[index] & among;
            rests[open] = rest;
            owners[open] = index;
            open += oneUnlessZero(rest);
            firstPicks[index] = count;
            count += Long.bitCount(rest);
        }
        if (picks.length < count) {
            picks = new int[2 * count];
        }
        for (int round = 0; open > 0; round++) {
            int stillOpen = 0;
            for (int index = 0; index < open; index++) {
                long rest = rests[index];
                int owner = owners[index];
                picks[firstPicks[owner] + round] = owner << BIT_WIDTH | Long.numberOfTrailingZeros(rest);
                rest &= rest - 1;
                rests[stillOpen] = rest;
                owners[stillOpen] = owner;
                stillOpen += oneUnlessZero(rest);
            }
            open = stillOpen;
        }
        return count;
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
