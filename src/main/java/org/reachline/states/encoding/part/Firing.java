package org.reachline.states.encoding.part;

import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.graph.StateBuffer;

/** Fires steps under one firing rule. One thread uses it at a time. */
interface Firing {
    /**
     * Appends the results of the steps that leave the states of a block, and adds their number to each state's edges.
     *
     * @param enabled for each bank and state, the spontaneous transitions that are feasible; it may be overwritten
     */
    void fire(StateBlock block, long[][] enabled, StateBuffer out);
}
