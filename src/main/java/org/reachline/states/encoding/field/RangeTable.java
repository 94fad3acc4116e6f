package org.reachline.states.encoding.field;

import java.util.Arrays;
import org.reachline.states.encoding.kernel.MaskTable;
import org.reachline.states.encoding.kernel.Slot;
import org.reachline.states.encoding.kernel.StateBlock;

/** The masks of a slot too wide for a table: each holds from the value at its index on. The values rise from 0. */
record RangeTable(Slot slot, long[] values, long[] allowed) implements MaskTable {
    @Override
    public void restrict(StateBlock block, long[] masks) {
        for (int index = 0; index < block.size(); index++) {
            int found = Arrays.binarySearch(values, block.read(slot, index));
            masks[index] &= allowed[found >= 0 ? found : -found - 2];
        }
    }
}
