package org.reachline.model.ordering;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Sloan's order, which keeps few vertices waiting for a neighbour. It crosses each connected part from one end to the
 * other, and takes next a vertex that is far from the end and brings few new ones into the front. Deterministic, and
 * quadratic in the vertices.
 */
public final class Sloan {
    private final int[][] neighbours;
    private final int frontWeight;
    private final int distanceWeight;
    private final long[] priorities;
    private final BitSet placed = new BitSet();
    /** The vertices that are placed or have a placed neighbour. */
    private final BitSet reached = new BitSet();

    private final BitSet candidates = new BitSet();

    private Sloan(int[][] neighbours, int frontWeight, int distanceWeight) {
        this.neighbours = neighbours;
        this.frontWeight = frontWeight;
        this.distanceWeight = distanceWeight;
        priorities = new long[neighbours.length];
    }

    /** Returns the vertices from first to last. The more distance weighs, the nearer this is to Cuthill-McKee's order. */
    public static int[] of(Hypergraph graph, int frontWeight, int distanceWeight) {
        return new Sloan(graph.neighbours(), frontWeight, distanceWeight).order();
    }

    private int[] order() {
        int[] order = new int[neighbours.length];
        for (int position = 0; position < order.length; position++) {
            if (candidates.isEmpty()) {
                enterPartOf(placed.nextClearBit(0));
            }
            int best = candidates.nextSetBit(0);
            for (int vertex = best; vertex >= 0; vertex = candidates.nextSetBit(vertex + 1)) {
                best = priorities[vertex] > priorities[best] ? vertex : best;
            }
            order[position] = best;
            placed.set(best);
            candidates.clear(best);
            reach(best);
            Arrays.stream(neighbours[best]).forEach(this::reach);
        }
        return order;
    }

    private void enterPartOf(int vertex) {
        int end = farthest(distances(farthest(distances(vertex))));
        int[] toEnd = distances(end);
        for (int other = 0; other < toEnd.length; other++) {
            if (toEnd[other] >= 0) {
                priorities[other] =
                        (long) distanceWeight * toEnd[other] - frontWeight * (neighbours[other].length + 1L);
            }
        }
        candidates.set(farthest(toEnd));
    }

    /** A vertex that is in the front no longer counts against itself or its neighbours. */
    private void reach(int vertex) {
        if (!reached.get(vertex)) {
            reached.set(vertex);
            priorities[vertex] += frontWeight;
            for (int neighbour : neighbours[vertex]) {
                priorities[neighbour] += frontWeight;
                candidates.set(neighbour, !placed.get(neighbour));
            }
            candidates.set(vertex, !placed.get(vertex));
        }
    }

    private int farthest(int[] distances) {
        return IntStream.range(0, distances.length)
                .filter(vertex -> distances[vertex] >= 0)
                .boxed()
                .max(Comparator.<Integer>comparingInt(vertex -> distances[vertex])
                        .thenComparingInt(vertex -> -neighbours[vertex].length))
                .orElseThrow();
    }

    /** Returns -1 for the vertices of other parts. */
    private int[] distances(int start) {
        int[] distances = new int[neighbours.length];
        Arrays.fill(distances, -1);
        int[] queue = new int[neighbours.length];
        queue[0] = start;
        distances[start] = 0;
        for (int done = 0, length = 1; done < length; done++) {
            for (int neighbour : neighbours[queue[done]]) {
                if (distances[neighbour] < 0) {
                    distances[neighbour] = distances[queue[done]] + 1;
                    queue[length++] = neighbour;
                }
            }
        }
        return distances;
    }
}
