package org.reachline.encoding.kernel;

import java.util.Arrays;

/**
 * Turns a mask for each state of a block into one list of states and bits. It goes round the states instead of round
 * the bits, since a loop over each mask would end at a branch that cannot be predicted. One thread uses it at a time.
 */
public final class Picks {
    private static final int BIT_WIDTH = 6;

    private int[] picks = new int[Block.CAPACITY];
    private final long[] rests = new long[Block.CAPACITY + 1];
    private final int[] owners = new int[Block.CAPACITY + 1];

    /** Lists the bits of the first {@code size} masks that are also in {@code among}, and returns their number. */
    public int list(long[] masks, int size, long among) {
        int open = 0;
        for (int index = 0; index < size; index++) {
            long rest = masks[index] & among;
            rests[open] = rest;
            owners[open] = index << BIT_WIDTH;
            open += oneUnlessZero(rest);
        }
        int count = 0;
        while (open > 0) {
            if (picks.length < count + open) {
                picks = Arrays.copyOf(picks, 2 * picks.length);
            }
            int stillOpen = 0;
            for (int index = 0; index < open; index++) {
                long rest = rests[index];
                int owner = owners[index];
                picks[count + index] = owner | Long.numberOfTrailingZeros(rest);
                rest &= rest - 1;
                rests[stillOpen] = rest;
                owners[stillOpen] = owner;
                stillOpen += oneUnlessZero(rest);
            }
            count += open;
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
