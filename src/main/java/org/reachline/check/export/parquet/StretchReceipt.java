package org.reachline.check.export.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.reachline.states.numbered.EdgeAction;
import org.reachline.states.numbered.IdRange;

/** Notes that the two files of a stretch of states are finished and synced, so that an export which goes on need not write them again. */
record StretchReceipt(
        int version, String graph, IdRange ids, FileEntry states, FileEntry edges, List<EdgeAction> actions) {
    StretchReceipt {
        checkArgument(Stream.of(graph, ids, states, edges, actions).allMatch(Objects::nonNull), "a field is missing");
    }

    List<FileEntry> files() {
        return List.of(states, edges);
    }
}
