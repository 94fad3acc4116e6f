package org.reachline.encoding.part;

import org.reachline.encoding.kernel.StateBlock;
import org.reachline.graph.StateBuffer;

/** Fires steps under one firing rule. One thread uses it at a time. */
interface Firing {
    /**
     * Appends the results of the steps that leave the states of a block, and adds their number to each state's edges.
     *
     * @param enabled for each bank and state, the spontaneous transitions that are feasible; it may be overwritten
     */
    void fire(StateBlock block, long[][] enabled, StateBuffer out);
}
