package org.reachline.proof.cover;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.reachline.model.Formula;

/** Seeks runs of a cover that show why a proof has failed. Each method takes a new search, and throws once that has spent its budget. */
public final class RunSearch {
    private RunSearch() {}

    /**
     * Some sights that a run passes through in their order. There may be as many as a long run has steps, so each is asked for only where it may be next.
     *
     * @param sights gives the formula for a position among them, and a mode
     * @param endsAtLastSight whether reaching the last is all that is wanted
     */
    public record Guide(int length, BiFunction<Integer, Integer, Formula> sights, boolean endsAtLastSight) {}

    /** Returns a run that breaks a query's only check, or its limit. */
    public static Optional<CoverRun> breaking(CoverSearch search, BreakableQuery query) {
        CoverGraph graph = search.newGraph(query.horizon());
        return new RunFinder(search, graph, observerOf(query, graph)).find();
    }

    /** Does the same among the runs that follow a guide. */
    public static Optional<CoverRun> breaking(CoverSearch search, BreakableQuery query, Guide guide) {
        CoverGraph graph = search.newGraph(query.horizon());
        return new RunFinder(search, graph, new GuidedObserver(graph, observerOf(query, graph), guide)).find();
    }

    private static RunObserver observerOf(BreakableQuery query, CoverGraph graph) {
        return switch (query) {
            case SafetyQuery safety -> safety.newObserver(graph);
            case WaitQuery wait -> wait.newObserverOfRuns(graph);
        };
    }

    /**
     * Returns a way to find, for a mode, a run to a marking in all of whose real states a formula is false. That holds of each reachable
     * marking that differs from it only in some hidden places, too.
     */
    public static IntFunction<Optional<CoverRun>> falsifying(CoverSearch search, PathQuery.Asked asked, BitSet hidden) {
        CoverGraph graph = search.newGraph(0);
        search.run(graph, _ -> 1);
        Arena arena = new Arena(graph, search);
        BitSet maybe = new PathJudge(arena, asked.switching()).maybe(asked.formula());
        Set<List<Integer>> harmless = new HashSet<>();
        maybe.stream().forEach(marking -> {
            search.meter.tick(graph.net.placeCount());
            if (harmless.add(appearance(graph.visit(marking), hidden))) {
                search.meter.charge(SearchMeter.ENTRY_BYTES
                        + SearchMeter.OBJECT_BYTES
                        + SearchMeter.bytesOfInts(graph.net.placeCount()));
            }
        });
        BitSet falsifying = arena.where(
                marking -> !maybe.get(marking) && !harmless.contains(appearance(graph.visit(marking), hidden)));
        return mode -> {
            BitSet goals = arena.where(marking -> falsifying.get(marking) && graph.mode(marking) == mode);
            return goals.isEmpty() ? Optional.empty() : new RunFinder(search, graph, new Arrival(goals)).find();
        };
    }

    /** Returns a visit's tokens, but for those of some places, and then its mode. */
    private static List<Integer> appearance(CoverRun.Visit visit, BitSet hidden) {
        int[] seen = IntStream.rangeClosed(0, visit.tokens().length)
                .filter(place -> !hidden.get(place))
                .map(place -> place < visit.tokens().length ? visit.tokens()[place] : visit.mode())
                .toArray();
        return IntArrayList.wrap(seen);
    }

    private static final class Arrival implements RunObserver {
        private final BitSet goals;
        private boolean arrived;

        Arrival(BitSet goals) {
            this.goals = goals;
        }

        @Override
        public int mostZones(int tag) {
            return CoverQuery.MANY_ZONES;
        }

        @Override
        public void reached(int tag, int marking, int[] moments, int rows) {
            arrived |= goals.get(marking);
        }

        @Override
        public boolean hasSeenEnough() {
            return arrived;
        }
    }
}
