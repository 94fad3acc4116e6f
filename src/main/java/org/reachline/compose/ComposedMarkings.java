package org.reachline.compose;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.reachline.compose.diagram.MarkingProjection;
import org.reachline.compose.layout.Level;
import org.reachline.markings.DiagramWriter;
import org.reachline.markings.MarkingDiagram;
import org.reachline.markings.MarkingDiagram.Kind;
import org.reachline.markings.PlaceGroup;

/** The markings of a composed task, copied out of its forest. They are written only if someone asks for them. */
final class ComposedMarkings implements Supplier<List<MarkingDiagram>> {
    private static final long MOST_EDGES = 8 << 20;

    private final List<Copy> copies = new ArrayList<>();

    private record Copy(int configuration, Kind kind, DiagramWriter writer) {}

    /** Holds none if they are too many, or if the memory is short. */
    ComposedMarkings(SymbolicTask task, Reachability reachability) {
        long edgesLeft = Math.min(MOST_EDGES, task.forest.meter.headroom() / DiagramWriter.BYTES_PER_EDGE);
        for (Mode mode : task.modes) {
            List<? extends Level> levels = mode.layout().levels();
            List<PlaceGroup> groups =
                    levels.stream().map(ComposedMarkings::groupOf).toList();
            for (Kind kind : List.of(Kind.ALL, Kind.AT_REST, Kind.STUCK)) {
                int set = switch (kind) {
                    case ALL, ALL_UNSORTED -> reachability.states(mode);
                    case AT_REST ->
                        mode.dynamics().timed() || task.model.hasAnytimeOrUrgent()
                                ? task.settled(mode, reachability.moments(mode))
                                : task.stuck(mode, reachability.moments(mode));
                    case STUCK -> task.stuck(mode, reachability.moments(mode));
                };
                Optional<DiagramWriter> copy = MarkingProjection.of(
                        task.forest,
                        set,
                        groups,
                        (level, value) -> levels.get(level).firstWithMarking(value),
                        edgesLeft);
                if (copy.isEmpty()) {
                    copies.clear();
                    return;
                }
                copies.add(new Copy(mode.index(), kind, copy.orElseThrow()));
                edgesLeft -= copy.orElseThrow().edges();
            }
        }
    }

    @Override
    public List<MarkingDiagram> get() {
        return copies.stream()
                .filter(copy -> copy.writer().edges() > 0)
                .map(copy -> copy.writer().finish(copy.configuration(), copy.kind()))
                .toList();
    }

    private static PlaceGroup groupOf(Level level) {
        return new PlaceGroup(
                level.places().stream().mapToInt(place -> place).toArray(),
                value -> Arrays.stream(level.state(value).marking())
                        .asLongStream()
                        .toArray());
    }
}
