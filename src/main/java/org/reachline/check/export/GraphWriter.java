package org.reachline.check.export;

import java.util.function.Supplier;
import org.reachline.model.State;

/** Spells a graph in one file format, in which each state is followed by its edges. Thread-safe. */
interface GraphWriter {
    String beginning(long states, long edges);

    /** Adds what stands before a state's edges. */
    void state(long number, Supplier<State> state, boolean deadlock, StringBuilder out);

    /** Returns the text that {@link #edge} is to be given for this label. */
    String quote(String label);

    void edge(long source, String quotedLabel, long target, StringBuilder out);

    String ending();
}
