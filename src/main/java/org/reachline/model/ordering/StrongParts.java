package org.reachline.model.ordering;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.graph.Graph;
import com.google.common.graph.PredecessorsFunction;
import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Splits a directed graph into its strongly connected parts, by Kosaraju's two searches. */
public final class StrongParts {
    private StrongParts() {}

    /** Returns the parts, each before those that it leads to. */
    public static <N> List<Set<N>> of(Graph<N> graph) {
        return of(graph.nodes(), graph, graph);
    }

    /** Does the same for a graph that is given by its nodes and their neighbours. */
    public static <N> List<Set<N>> of(Iterable<N> nodes, SuccessorsFunction<N> after, PredecessorsFunction<N> before) {
        List<Set<N>> parts = new ArrayList<>();
        Set<N> placed = new HashSet<>();
        Traverser<N> backwards = Traverser.forGraph(
                node -> Iterables.filter(before.predecessors(node), source -> !placed.contains(source)));
        for (N node : ImmutableList.copyOf(Traverser.forGraph(after).depthFirstPostOrder(nodes))
                .reverse()) {
            if (!placed.contains(node)) {
                parts.add(ImmutableSet.copyOf(backwards.breadthFirst(node)));
                placed.addAll(parts.getLast());
            }
        }
        return parts;
    }
}
