package org.reachline.semantics.interpreter;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.reachline.model.State;

/**
 * A state as the places in which it differs from another of its configuration. A search that holds these needs no memory
 * for the parts of a net that stand still.
 *
 * @param cells each such place, its tokens and its clock; never changed
 */
public record StateChange(LongArrayList cells) {
    private static final int CELLS_OF_A_PLACE = 3;
    private static final int BYTES_IN_A_MAP = 128;

    public static StateChange between(State base, State state) {
        LongArrayList cells = new LongArrayList();
        for (int place = 0; place < base.marking().length; place++) {
            if (state.marking()[place] != base.marking()[place] || state.clocks()[place] != base.clocks()[place]) {
                cells.add(place);
                cells.add(state.marking()[place]);
                cells.add(state.clocks()[place]);
            }
        }
        cells.trim();
        return new StateChange(cells);
    }

    public State appliedTo(State base) {
        int[] marking = base.marking().clone();
        long[] clocks = base.clocks().clone();
        for (int at = 0; at < cells.size(); at += CELLS_OF_A_PLACE) {
            int place = (int) cells.getLong(at);
            marking[place] = (int) cells.getLong(at + 1);
            clocks[place] = cells.getLong(at + 2);
        }
        return new State(base.configuration(), marking, clocks);
    }

    public long heapBytes() {
        return BYTES_IN_A_MAP + (long) Long.BYTES * cells.size();
    }
}
