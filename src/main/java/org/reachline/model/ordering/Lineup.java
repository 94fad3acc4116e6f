package org.reachline.model.ordering;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lines up vertices quickly, so that the members of each group stand close: a depth-first order, improved by pulling.
 * {@link LinearOrder} searches harder. Checkpoints are packed in this order, so its results must never change.
 */
public final class Lineup {
    private static final int ROUNDS = 24;

    private Lineup() {}

    /** Returns the position of each vertex. */
    public static int[] positions(int vertices, int[][] groups) {
        List<Hyperedge> edges = Arrays.stream(groups)
                .filter(group -> group.length > 1)
                .map(group -> new Hyperedge(0, group, 1))
                .toList();
        int[] byIndex = IntStream.range(0, vertices).toArray();
        int[] positions = depthFirst(vertices, groups);
        int[] best = positions;
        long bestSpan = span(best, edges);
        for (int round = 0; round < ROUNDS; round++) {
            int[] moved = Orders.positions(Orders.pulled(positions, edges, byIndex));
            if (Arrays.equals(moved, positions)) {
                break;
            }
            positions = moved;
            long span = span(positions, edges);
            if (span < bestSpan) {
                best = positions;
                bestSpan = span;
            }
        }
        return best;
    }

    private static int[] depthFirst(int vertices, int[][] groups) {
        List<List<Integer>> groupsOf = new ArrayList<>();
        for (int vertex = 0; vertex < vertices; vertex++) {
            groupsOf.add(new ArrayList<>());
        }
        for (int group = 0; group < groups.length; group++) {
            for (int vertex : groups[group]) {
                groupsOf.get(vertex).add(group);
            }
        }
        int[] positions = new int[vertices];
        Arrays.fill(positions, -1);
        boolean[] followed = new boolean[groups.length];
        Deque<Integer> pending =
                new ArrayDeque<>(IntStream.range(0, vertices).boxed().toList());
        int placed = 0;
        while (!pending.isEmpty()) {
            int vertex = pending.pop();
            if (positions[vertex] < 0) {
                positions[vertex] = placed++;
                for (int group : groupsOf.get(vertex)) {
                    if (!followed[group]) {
                        followed[group] = true;
                        Arrays.stream(groups[group]).forEach(pending::push);
                    }
                }
            }
        }
        return positions;
    }

    private static long span(int[] positions, List<Hyperedge> edges) {
        return edges.stream().mapToLong(edge -> edge.span(positions)).sum();
    }
}
