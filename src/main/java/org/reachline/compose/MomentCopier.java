package org.reachline.compose;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.MarkingProjection;
import org.reachline.states.markings.DiagramWriter;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.markings.PlaceGroup;

/** Copies sets of moments out of a forest in the form of {@link KeptStates}, as far as the memory allows. Any thread may then compress a copy. */
final class MomentCopier {
    private static final long MOST_EDGES = 32 << 20;

    private final SymbolicTask task;
    private long edgesLeft;

    MomentCopier(SymbolicTask task) {
        this.task = task;
        // The composition goes on growing while the copies are compressed.
        edgesLeft = Math.min(MOST_EDGES, task.forest.meter.headroom() / 2 / DiagramWriter.BYTES_PER_EDGE);
    }

    /** Returns nothing if the copies so far leave no room for it, and from then on. It makes no nodes. */
    Optional<Supplier<MarkingDiagram>> copy(SymbolicConfiguration mode, int set) {
        List<PlaceGroup> groups = mode.layout().levels().stream()
                .map(level -> new PlaceGroup(
                        IntStream.concat(ComposedGraph.placesOf(level), ComposedGraph.placesOf(level))
                                .toArray(),
                        value -> Longs.concat(
                                ComposedGraph.tokensOf(level.state(value)),
                                level.state(value).clocks())))
                .toList();
        Optional<DiagramWriter> copy = MarkingProjection.of(task.forest, set, groups, (_, value) -> value, edgesLeft);
        edgesLeft = copy.map(writer -> edgesLeft - writer.edges()).orElse(-1L);
        int index = mode.index();
        return copy.filter(_ -> !isFull()).map(writer -> () -> writer.finish(index, MarkingDiagram.Kind.ALL));
    }

    boolean isFull() {
        return edgesLeft < 0;
    }
}
