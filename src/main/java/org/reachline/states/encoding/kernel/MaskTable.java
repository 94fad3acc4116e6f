package org.reachline.states.encoding.kernel;

import java.util.Arrays;

/**
 * Which of 64 transitions the value of one slot allows. Those that are enabled are the intersection over all slots, so
 * a few look-ups test them all, with no branch. Immutable.
 */
public interface MaskTable {
    /** Intersects the mask of each state of a block with what its slot allows. */
    void restrict(StateBlock block, long[] masks);

    /** Sets the mask of each state to those of {@code initial} that all tables allow. */
    static void intersect(MaskTable[] tables, long initial, StateBlock block, long[] masks) {
        Arrays.fill(masks, 0, block.size(), initial);
        for (MaskTable table : tables) {
            table.restrict(block, masks);
        }
    }
}
