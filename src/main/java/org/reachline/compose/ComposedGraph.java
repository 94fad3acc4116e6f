package org.reachline.compose;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.MarkingProjection;
import org.reachline.compose.layout.Level;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.State;
import org.reachline.model.task.Share;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.states.markings.DiagramWriter;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.markings.MarkingDiagram.Kind;
import org.reachline.states.markings.PlaceGroup;

/**
 * What a composition has found, copied out of its forest as far as the memory allows. It is compressed only when someone
 * asks for it. Immutable.
 */
public final class ComposedGraph {
    private static final long MOST_EDGES = 8 << 20;
    private static final long MOST_SAVED_EDGES = 32 << 20;

    private final List<Copy> markings = new ArrayList<>();
    private final List<Supplier<CountedCluster>> clusters = new ArrayList<>();
    private final Set<Integer> restored;
    private long edgesLeft;

    private record Copy(int configuration, Kind kind, DiagramWriter writer) {
        MarkingDiagram finish() {
            return writer.finish(configuration, kind);
        }
    }

    ComposedGraph(SymbolicTask task, Reachability reachability, List<Share> shares, Set<Integer> restored) {
        this.restored = restored;
        edgesLeft = Math.min(MOST_EDGES, task.forest.meter.headroom() / DiagramWriter.BYTES_PER_EDGE);
        try {
            copy(task, reachability, shares);
        } catch (NoVerdictException failure) {
            // The task has its answer, which a graph that nobody may read must not cost it.
            if (failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY) {
                throw failure;
            }
            markings.clear();
        }
    }

    /** Returns a set of each configuration with its clocks, unless they are too large together. They are compressed when they are asked for. */
    static Optional<Supplier<List<MarkingDiagram>>> copyOf(
            SymbolicTask task, ToIntFunction<SymbolicConfiguration> sets) {
        List<Copy> copies = new ArrayList<>();
        // The composition goes on growing while the copy is compressed.
        long edgesLeft = Math.min(MOST_SAVED_EDGES, task.forest.meter.headroom() / 2 / DiagramWriter.BYTES_PER_EDGE);
        for (SymbolicConfiguration mode : task.modes) {
            int set = sets.applyAsInt(mode);
            if (set != Forest.EMPTY) {
                DiagramWriter copy = withClocks(task, mode, set, edgesLeft).orElse(null);
                if (copy == null) {
                    return Optional.empty();
                }
                edgesLeft -= copy.edges();
                copies.add(new Copy(mode.index(), Kind.ALL, copy));
            }
        }
        return Optional.of(() -> copies.stream().map(Copy::finish).toList());
    }

    private void copy(SymbolicTask task, Reachability reachability, List<Share> shares) {
        for (SymbolicConfiguration mode : task.modes) {
            int moments = reachability.moments(mode);
            boolean waits = mode.dynamics().timed() || task.model.hasAnytimeOrUrgent();
            copyMarkings(task, mode, Kind.ALL, reachability.states(mode));
            copyMarkings(task, mode, Kind.STUCK, task.stuck(mode, moments));
            copyMarkings(task, mode, Kind.AT_REST, waits ? task.settled(mode, moments) : task.stuck(mode, moments));
        }
        if (edgesLeft < 0) {
            markings.clear();
        }
        for (ClusterCount cluster : reachability.clusters) {
            SymbolicConfiguration any = cluster.modes.getFirst();
            if (any.layout() instanceof LevelLayout.OfComponents
                    && !restored.contains(any.index())
                    && cluster.modes.stream().anyMatch(mode -> reachability.moments(mode) != Forest.EMPTY)) {
                List<Supplier<KeptStates>> copies = cluster.modes.stream()
                        .flatMap(mode -> copyStates(task, reachability, mode, shares.get(mode.index())).stream())
                        .toList();
                long work = cluster.work();
                if (edgesLeft >= 0) {
                    clusters.add(() -> new CountedCluster(
                            copies.stream().map(Supplier::get).toList(), work));
                }
            }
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

    /** Leaves out the clusters that were restored, are a plain net or have too large diagrams. */
    public Stream<CountedCluster> clusters() {
        return clusters.stream().map(Supplier::get);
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

    /** What it returns holds nothing of the forest. */
    private Optional<Supplier<KeptStates>> copyStates(
            SymbolicTask task, Reachability reachability, SymbolicConfiguration mode, Share share) {
        ClusterCount cluster = reachability.clusterOf(mode.index());
        Optional<Copy> entries = copyMoments(task, mode, reachability.entries(mode));
        Optional<Copy> moments = copyMoments(task, mode, reachability.moments(mode));
        Optional<Copy> firstEntries = cluster.firstEntries(mode)
                .filter(set -> set != reachability.entries(mode))
                .flatMap(set -> copyMoments(task, mode, set));
        Optional<Copy> firstMoments = cluster.firstMoments(mode)
                .filter(set -> set != reachability.moments(mode))
                .flatMap(set -> copyMoments(task, mode, set));
        if (edgesLeft < 0) {
            return Optional.empty();
        }
        int index = mode.index();
        List<int[]> levels = mode.placesByLevel();
        Share withoutExits = ConfigurationCounter.addingExits(-1, share, task, mode, reachability);
        return Optional.of(() -> new KeptStates(
                index,
                levels,
                withoutExits,
                entries.orElseThrow().finish(),
                moments.orElseThrow().finish(),
                firstEntries.map(Copy::finish).orElse(null),
                firstMoments.map(Copy::finish).orElse(null)));
    }

    private Optional<Copy> copyMoments(SymbolicTask task, SymbolicConfiguration mode, int set) {
        return charge(withClocks(task, mode, set, edgesLeft)).map(writer -> new Copy(mode.index(), Kind.ALL, writer));
    }

    private static Optional<DiagramWriter> withClocks(
            SymbolicTask task, SymbolicConfiguration mode, int set, long mostEdges) {
        List<PlaceGroup> groups = mode.layout().levels().stream()
                .map(level -> new PlaceGroup(
                        IntStream.concat(placesOf(level), placesOf(level)).toArray(),
                        value -> Longs.concat(
                                tokensOf(level.state(value)), level.state(value).clocks())))
                .toList();
        return MarkingProjection.of(task.forest, set, groups, (_, value) -> value, mostEdges);
    }

    private Optional<DiagramWriter> charge(Optional<DiagramWriter> copy) {
        edgesLeft = copy.map(writer -> edgesLeft - writer.edges()).orElse(-1L);
        return copy;
    }

    private static IntStream placesOf(Level level) {
        return level.places().stream().mapToInt(place -> place);
    }

    private static long[] tokensOf(State state) {
        return Arrays.stream(state.marking()).asLongStream().toArray();
    }
}
