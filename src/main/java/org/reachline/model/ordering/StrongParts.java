package org.reachline.model.ordering;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.graph.Graph;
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
        List<Set<N>> parts = new ArrayList<>();
        Set<N> placed = new HashSet<>();
        Traverser<N> backwards = Traverser.forGraph(node -> Sets.difference(graph.predecessors(node), placed));
        for (N node : ImmutableList.copyOf(Traverser.forGraph(graph).depthFirstPostOrder(graph.nodes()))
                .reverse()) {
            if (!placed.contains(node)) {
                parts.add(ImmutableSet.copyOf(backwards.breadthFirst(node)));
                placed.addAll(parts.getLast());
            }
        }
        return parts;
    }
}
