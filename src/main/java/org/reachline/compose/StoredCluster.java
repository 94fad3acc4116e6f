package org.reachline.compose;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.PackedSets;
import org.reachline.model.task.Share;

/** A {@link CountedCluster} in one attempt's forest. It loads each diagram when that is first needed, and holds it until it is closed. */
final class StoredCluster implements AutoCloseable {
    private final SymbolicTask task;
    private final CountedCluster.Known known;

    /** See {@link #levelsOf}. */
    private final Map<Integer, List<int[]>> levels;

    /** For each of the task's configurations in the cluster, its position in {@link #known}. */
    private final Map<Integer, Integer> positions = new HashMap<>();

    private final IdentityHashMap<PackedSets, Forest.Root> loaded = new IdentityHashMap<>();

    private final Supplier<Boolean> keepsAllMoves = Suppliers.memoize(this::testMoves);
    private boolean refuted;

    /**
     * Within the cluster, the entries lead to the moments, if it is still true. None of the functions tidies the forest.
     *
     * @param closed whether they lead to nothing else
     */
    record Lemma(
            ToIntFunction<SymbolicConfiguration> entries,
            ToIntFunction<SymbolicConfiguration> moments,
            Supplier<Boolean> stillTrue,
            boolean closed,
            long work) {}

    StoredCluster(SymbolicTask task, CountedCluster.Known known) {
        this.task = task;
        this.known = known;
        levels = levelsOf(known);
        known.matches().forEach(match -> positions.put(match.configuration(), positions.size()));
    }

    /** Returns the task's indexes of the places on each level of each configuration, from the top down. */
    static Map<Integer, List<int[]>> levelsOf(CountedCluster.Known known) {
        Map<Integer, List<int[]>> levels = new TreeMap<>();
        Streams.forEachPair(
                known.counted().configurations().stream(),
                known.matches().stream(),
                (kept, match) -> levels.put(
                        match.configuration(),
                        kept.levels().stream()
                                .map(places -> Arrays.stream(places)
                                        .map(place -> match.places()[place])
                                        .toArray())
                                .toList()));
        return levels;
    }

    /** Whether it is this very cluster, on the levels that the task has now. Nothing else may be asked of one that is not. */
    boolean fits(List<SymbolicConfiguration> cluster) {
        return levels.size() == cluster.size()
                && cluster.stream()
                        .allMatch(mode ->
                                levels.containsKey(mode.index()) && MomentCopier.fit(levels.get(mode.index()), mode));
    }

    /** Returns the lemma with all entries, and then the first one. */
    List<Lemma> lemmas() {
        return List.of(
                lemma(KeptStates::entries, KeptStates::moments),
                lemma(
                        kept -> requireNonNullElse(kept.firstEntries(), kept.entries()),
                        kept -> requireNonNullElse(kept.firstMoments(), kept.moments())));
    }

    /**
     * Returns the stored counts if the cluster has the very moments and states that it had. Equal moments give equal states but for the
     * entries. So all earlier states are states now if the earlier entries are, and an equal number then leaves no others.
     */
    Optional<Map<Integer, Share>> sharesIfUnchanged(Reachability finished) {
        Map<Integer, Share> shares = new HashMap<>();
        for (CountedCluster.Match match : known.matches()) {
            SymbolicConfiguration mode = task.modes.get(match.configuration());
            task.forest.tidy();
            int states = finished.states(mode);
            if (!task.counter.size(states).equals(match.share().states())
                    || task.forest.difference(set(mode, KeptStates::entries), states) != Forest.EMPTY
                    || set(mode, KeptStates::moments) != finished.moments(mode)) {
                return Optional.empty();
            }
            shares.put(mode.index(), match.share());
        }
        return Optional.of(shares);
    }

    /** Whether it had narrower windows, and some of its moves have proved to be gone. */
    boolean isRefuted() {
        return refuted;
    }

    CountedCluster.Known known() {
        return known;
    }

    @Override
    public void close() {
        loaded.values().forEach(Forest.Root::close);
        loaded.clear();
    }

    private Lemma lemma(Function<KeptStates, PackedSets> entries, Function<KeptStates, PackedSets> moments) {
        return new Lemma(
                mode -> set(mode, entries),
                mode -> set(mode, moments),
                keepsAllMoves,
                known.isExact(),
                known.counted().work());
    }

    /** If each move among the moments is still one, they are reachable by induction on their paths. The switches are the same. */
    private boolean testMoves() {
        boolean kept = known.matches().stream()
                .filter(match -> !match.earlierTakes().isEmpty())
                .allMatch(match -> {
                    SymbolicConfiguration mode = task.modes.get(match.configuration());
                    return EarlierTiming.keepsAllMoves(
                            task, mode, match.earlierTakes(), set(mode, KeptStates::moments));
                });
        refuted = !kept;
        return kept;
    }

    private int set(SymbolicConfiguration mode, Function<KeptStates, PackedSets> part) {
        int position = requireNonNull(positions.get(mode.index()));
        return loaded.computeIfAbsent(
                        part.apply(known.counted().configurations().get(position)),
                        diagram -> task.forest.hold(
                                MomentCopier.load(task.forest, mode, diagram, requireNonNull(levels.get(mode.index())))[
                                        0]))
                .get();
    }
}
