package org.reachline.compose;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.MarkingProjection;
import org.reachline.compose.layout.Level;
import org.reachline.model.State;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.states.markings.DiagramWriter;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.markings.MarkingDiagram.Kind;
import org.reachline.states.markings.PlaceGroup;

/**
 * The markings that a composition has found, copied out of its forest as far as the memory allows. They are compressed only when someone
 * asks for them. Immutable.
 */
public final class ComposedGraph {
    private static final long MOST_EDGES = 8 << 20;

    private final List<Copy> markings = new ArrayList<>();
    private final Set<Integer> restored;
    private long edgesLeft;

    private record Copy(int configuration, Kind kind, DiagramWriter writer) {
        MarkingDiagram finish() {
            return writer.finish(configuration, kind);
        }
    }

    /** Makes one without markings. */
    ComposedGraph(Set<Integer> restored) {
        this.restored = restored;
    }

    ComposedGraph(SymbolicTask task, Reachability reachability, Set<Integer> restored) {
        this(restored);
        edgesLeft = Math.min(MOST_EDGES, task.forest.meter.headroom() / DiagramWriter.BYTES_PER_EDGE);
        try {
            copy(task, reachability);
        } catch (NoVerdictException failure) {
            // The task has its answer, which a graph that nobody may read must not cost it.
            if (failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY) {
                throw failure;
            }
            markings.clear();
        }
    }

    private void copy(SymbolicTask task, Reachability reachability) {
        for (SymbolicConfiguration mode : task.modes) {
            int moments = reachability.moments(mode);
            boolean waits = mode.dynamics().timed() || task.model.hasAnytimeOrUrgent();
            copyMarkings(task, mode, Kind.ALL, reachability.states(mode));
            copyMarkings(task, mode, Kind.STUCK, reachability.stuck(mode));
            copyMarkings(task, mode, Kind.AT_REST, waits ? task.settled(mode, moments) : task.stuck(mode, moments));
        }
        if (edgesLeft < 0) {
            markings.clear();
        }
    }

    /** Returns the configurations whose states were known beforehand, and were not computed again. */
    public Set<Integer> restored() {
        return restored;
    }

    /** Returns all the markings, or none. */
    public List<MarkingDiagram> markings() {
        return markings.stream()
                .filter(copy -> copy.writer().edges() > 0)
                .map(Copy::finish)
                .toList();
    }

    private void copyMarkings(SymbolicTask task, SymbolicConfiguration mode, Kind kind, int set) {
        List<? extends Level> levels = mode.layout().levels();
        List<PlaceGroup> groups = levels.stream()
                .map(level -> new PlaceGroup(placesOf(level).toArray(), value -> tokensOf(level.state(value))))
                .toList();
        charge(MarkingProjection.of(
                        task.forest,
                        set,
                        groups,
                        (level, value) -> levels.get(level).firstWithMarking(value),
                        edgesLeft))
                .ifPresent(writer -> markings.add(new Copy(mode.index(), kind, writer)));
    }

    private Optional<DiagramWriter> charge(Optional<DiagramWriter> copy) {
        edgesLeft = copy.map(writer -> edgesLeft - writer.edges()).orElse(-1L);
        return copy;
    }

    static IntStream placesOf(Level level) {
        return level.places().stream().mapToInt(place -> place);
    }

    static long[] tokensOf(State state) {
        return Arrays.stream(state.marking()).asLongStream().toArray();
    }
}
