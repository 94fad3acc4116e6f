package org.reachline.check.export;

import org.reachline.model.State;

/** Spells a graph in one file format, in which each state is followed by its edges. Thread-safe. */
interface GraphWriter {
    String beginning(long states, long edges);

    /** Returns what stands before a state's edges. */
    String state(int number, State state, boolean deadlock);

    /** Returns the text that {@link #edge} is to be given for this label. */
    String quote(String label);

    void edge(int source, String quotedLabel, int target, StringBuilder out);

    String ending();
}
