package org.reachline.compose.layout;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.ordering.Hypergraph;
import org.reachline.model.ordering.LinearOrder;
import org.reachline.model.ordering.NarrowCuts;
import org.reachline.model.ordering.Orders;
import org.reachline.model.ordering.Sloan;
import org.reachline.model.ordering.SparseRow;
import org.reachline.model.ordering.Tovchigrechko;
import org.reachline.states.encoding.structure.PlaceEffect;

/** A plain net whose places are shared out among levels, as the ordering heuristics see it. Immutable. */
final class LevelGraph {
    /** Past this many pairs of levels that share a transition, only {@link #bySpan} is quick. */
    private static final long MAX_PAIRS = 10_000_000;

    private final List<List<Integer>> levels;
    private final List<PlaceTransition> transitions;
    private final int[] levelOfPlace;
    private final List<int[]> edges;
    private final Hypergraph graph;

    LevelGraph(List<List<Integer>> levels, List<PlaceTransition> transitions) {
        this.levels = levels;
        this.transitions = transitions;
        levelOfPlace = new int[levels.stream().mapToInt(List::size).sum()];
        for (int level = 0; level < levels.size(); level++) {
            for (int place : levels.get(level)) {
                levelOfPlace[place] = level;
            }
        }
        edges = transitions.stream()
                .map(transition -> levelsOf(transition, _ -> true))
                .toList();
        graph = Hypergraph.of(levels.size(), edges);
    }

    int size() {
        return levels.size();
    }

    boolean isSparse() {
        return edges.stream()
                        .mapToLong(edge -> (long) edge.length * edge.length)
                        .sum()
                <= MAX_PAIRS;
    }

    int[] bySpan() {
        return LinearOrder.of(graph);
    }

    int[] bySloan(int frontWeight, int distanceWeight) {
        return Sloan.of(graph, frontWeight, distanceWeight);
    }

    int[] byFlow() {
        return Tovchigrechko.of(
                size(),
                transitions.stream()
                        .map(transition -> new Tovchigrechko.Flow(
                                levelsOf(transition, effect -> effect.least() > 0 || effect.change() == 0),
                                levelsOf(transition, effect -> effect.leastAfter() > 0)))
                        .toList());
    }

    int[] byInvariants() {
        List<SparseRow> effects = transitions.stream()
                .map(transition -> new SparseRow(
                        transition.effects().stream()
                                .mapToInt(PlaceEffect::place)
                                .toArray(),
                        transition.effects().stream()
                                .mapToLong(PlaceEffect::change)
                                .toArray()))
                .toList();
        return NarrowCuts.improve(graph, levels.stream().map(Ints::toArray).toArray(int[][]::new), effects, bySpan());
    }

    /** Returns the places of each level from the top down, that way up in which transitions start lower. */
    List<List<Integer>> arrange(int[] order) {
        long lean = ranges(order)
                .mapToLong(range -> range.getMin() + range.getMax() - (order.length - 1L))
                .sum();
        List<List<Integer>> arranged =
                Arrays.stream(order).mapToObj(levels::get).toList();
        return lean < 0 ? arranged.reversed() : arranged;
    }

    private Stream<IntSummaryStatistics> ranges(int[] order) {
        int[] positions = Orders.positions(order);
        return edges.stream()
                .filter(edge -> edge.length > 0)
                .map(edge -> Arrays.stream(edge).map(level -> positions[level]).summaryStatistics());
    }

    private int[] levelsOf(PlaceTransition transition, Predicate<PlaceEffect> which) {
        return transition.effects().stream()
                .filter(which)
                .mapToInt(effect -> levelOfPlace[effect.place()])
                .distinct()
                .toArray();
    }
}
