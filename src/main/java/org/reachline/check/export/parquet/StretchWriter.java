package org.reachline.check.export.parquet;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.reachline.states.numbered.EdgeAction;
import org.reachline.states.numbered.IdRange;

/** Makes the two files of any stretch of a graph's states: one of the states, and one of the edges that leave them. Thread-safe. */
public interface StretchWriter {
    /** What the file of some edges holds. */
    record Content(long edges, List<EdgeAction> actions) {}

    /** Returns the graph's digest. Files with the same one agree in their ids and names. */
    String graph();

    long states();

    /** Leaves the streams open. The bytes depend only on the digest, the ids and the release. */
    Content write(IdRange ids, OutputStream states, OutputStream edges) throws IOException;

    /** Guesses how many bytes the files of all states take. */
    long estimateBytes();
}
