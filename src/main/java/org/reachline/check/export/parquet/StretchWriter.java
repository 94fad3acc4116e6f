package org.reachline.check.export.parquet;

import java.io.IOException;
import java.io.OutputStream;
import org.reachline.states.numbered.IdRange;

/** Makes the three files of any stretch of a graph's states: the states, the edges that leave them, and a list of those edges' steps. Thread-safe. */
public interface StretchWriter {
    /** Returns the graph's digest. Files with the same one agree in their ids and names. */
    String graph();

    long states();

    /** Returns the number of edges, and leaves the streams open. The bytes depend only on the digest, the ids and the release. */
    long write(IdRange ids, OutputStream states, OutputStream edges, OutputStream steps) throws IOException;

    /** Guesses how many bytes the files of all states take. */
    long estimateBytes();
}
