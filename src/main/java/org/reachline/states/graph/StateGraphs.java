package org.reachline.states.graph;

import org.reachline.model.State;

/** Makes the packed state graph of one task. Thread-safe. */
public interface StateGraphs {
    /**
     * Chooses how to pack the states. One node chooses and tells the others. Throws {@link NoVerdictException} if it
     * finds the task to be unbounded.
     */
    byte[] chooseEncoding();

    /**
     * Returns an encoding that also fits the successors of {@code source}. The engine starts over with it, so it leaves
     * generous room. Throws {@link NoVerdictException} if a place overflows or the task is found to be unbounded.
     */
    byte[] widen(byte[] encoding, State source);

    /**
     * Returns the graph under an encoding. Equal tasks and encodings pack states alike in every process. Throws {@link
     * IllegalArgumentException} for an encoding of another version.
     */
    StateGraph open(byte[] encoding);
}
