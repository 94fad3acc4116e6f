package org.reachline.explore.untimed.table;

import org.reachline.states.graph.StateGraph;

/** The widths of a packed state, as {@link StateGraph} lays it out. */
public record StateWidths(int stateBits, int hintBits) {
    public static StateWidths of(StateGraph graph) {
        return new StateWidths(graph.stateBits(), graph.hintBits());
    }

    public int words() {
        return Math.ceilDiv(stateBits + hintBits, Long.SIZE);
    }

    /** Returns the bytes that hold a state and its hint. */
    public int bytes() {
        return Math.ceilDiv(stateBits + hintBits, Byte.SIZE);
    }
}
