package org.reachline.states.numbered;

/** Receives blocks of states by rising ids, each followed by its edges. The blocks are used again afterwards. */
public interface GraphVisitor {
    /** Returns how many states a block may have. One gives the edges in the order of their sources, but takes longest. */
    default int mostStates() {
        return Integer.MAX_VALUE;
    }

    void states(NumberedStates states, boolean anyEdges);

    void edges(EdgeAction action, NumberedEdges edges);
}
