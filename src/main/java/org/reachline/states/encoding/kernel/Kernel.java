package org.reachline.states.encoding.kernel;

import java.util.BitSet;
import org.reachline.states.graph.StateBuffer;

/** Computes the successors of one configuration's packed states. One thread uses it at a time. */
public interface Kernel {
    /** Sets the edges of a block, and appends the results of the steps that the hints do not skip. */
    void step(StateBlock block, StateBuffer out);

    /** Appends the result of a switch inside the task, from a state of a block. */
    void reconfigure(int switchIndex, StateBlock block, int index, StateBuffer out);

    /** Returns the transitions that were in a step so far. */
    BitSet fired();
}
