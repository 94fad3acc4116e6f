package org.reachline.states.numbered;

/** Receives states by rising ids, each followed by its edges. Arrays are by places, and are used again afterwards. */
public interface GraphVisitor {
    /** Gives the marking of the states that follow. */
    void marking(int configuration, int[] tokens);

    void state(long id, long[] clocks, boolean hasEdges);

    void edge(long wait, EdgeAction action, long target);
}
