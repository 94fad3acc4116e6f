package org.reachline.compose.diagram;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;

/**
 * A copy of a set, or of a part of it if it is large, that finds its cheapest vector under changing costs. It stays valid
 * when the forest is tidied.
 */
public final class NearestVector {
    /** The copy has at most this many edges, and one for each level. */
    private static final int MAX_EDGES = 2_000;

    private record Choice(int level, int value) {}

    private final Meter meter;
    private final Map<Choice, Integer> choiceNumbers = new HashMap<>();
    private final List<Choice> choices = new ArrayList<>();

    /** Each node after its children, as pairs of a choice and a child. The first ends every path. */
    private final List<int[]> nodes = new ArrayList<>(List.of(new int[0]));

    private int edges;

    /** The set must not be empty. */
    public NearestVector(Forest forest, int set) {
        meter = forest.meter;
        copy(forest.nodes, set, 0, new HashMap<>(Map.of(Forest.UNIT, 0)));
    }

    /** Returns the least sum, over the levels of a vector, of what each level's value costs. */
    public int cost(IntBinaryOperator costOfLevelAndValue) {
        int[] choiceCosts = new int[choices.size()];
        for (int index = 0; index < choiceCosts.length; index++) {
            Choice choice = choices.get(index);
            choiceCosts[index] = costOfLevelAndValue.applyAsInt(choice.level(), choice.value());
        }
        int[] costs = new int[nodes.size()];
        for (int node = 1; node < costs.length; node++) {
            int[] pairs = nodes.get(node);
            int least = Integer.MAX_VALUE;
            for (int index = 0; index < pairs.length; index += 2) {
                least = Math.min(least, choiceCosts[pairs[index]] + costs[pairs[index + 1]]);
            }
            costs[node] = least;
        }
        meter.spend(choiceCosts.length + edges / 8);
        return costs[costs.length - 1];
    }

    private int copy(Nodes all, int node, int level, Map<Integer, Integer> copies) {
        Integer known = copies.get(node);
        if (known != null) {
            return known;
        }
        List<Integer> pairs = new ArrayList<>();
        for (int edge = 0; edge < all.width(node) && (pairs.isEmpty() || edges < MAX_EDGES); edge++) {
            edges++;
            pairs.add(choiceNumbers.computeIfAbsent(new Choice(level, all.value(node, edge)), choice -> {
                choices.add(choice);
                return choices.size() - 1;
            }));
            pairs.add(copy(all, all.child(node, edge), level + 1, copies));
        }
        nodes.add(pairs.stream().mapToInt(Integer::intValue).toArray());
        copies.put(node, nodes.size() - 1);
        return nodes.size() - 1;
    }
}
