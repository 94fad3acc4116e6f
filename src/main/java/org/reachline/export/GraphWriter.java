package org.reachline.export;

import java.io.IOException;
import org.reachline.model.State;

/** Writes a graph in one file format. States come in the order of their numbers, each followed by its edges. */
interface GraphWriter {
    void begin(long states, long edges) throws IOException;

    /** Returns the text that {@link #state} is to be given. Thread-safe. */
    String describe(State state, boolean deadlock);

    /** Returns the text that {@link #edge} is to be given for this label. Thread-safe. */
    String quote(String label);

    void state(int number, String description) throws IOException;

    void edge(int source, String quotedLabel, int target) throws IOException;

    void end() throws IOException;
}
