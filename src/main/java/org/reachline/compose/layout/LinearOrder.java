package org.reachline.compose.layout;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Arranges the vertices of a hypergraph in a row so that its edges span few places. It starts from several
 * breadth-first orders, pulls vertices to the centres of their edges, then moves them one by one. Deterministic, and
 * bounded in work.
 */
final class LinearOrder {
    private static final int MAX_STARTS = 8;
    private static final int PULLS = 20;
    private static final long MAX_WORK = Long.getLong("ow", 4_000_000);

    private final int size;
    private final List<int[]> edges;
    private final int[][] incident;
    private long work;

    private LinearOrder(int size, List<int[]> edges) {
        this.size = size;
        this.edges = edges.stream().filter(edge -> edge.length > 1).toList();
        int[] degrees = new int[size];
        this.edges.forEach(edge -> Arrays.stream(edge).forEach(vertex -> degrees[vertex]++));
        incident = Arrays.stream(degrees).mapToObj(int[]::new).toArray(int[][]::new);
        for (int index = 0; index < this.edges.size(); index++) {
            for (int vertex : this.edges.get(index)) {
                incident[vertex][--degrees[vertex]] = index;
            }
        }
    }

    /** Returns the vertices from first to last. Each edge lists different vertices; a repeated edge weighs more. */
    static int[] of(int size, List<int[]> edges) {
        return new LinearOrder(size, edges).best();
    }

    /** Returns each vertex's place in an order. */
    static int[] positions(int[] order) {
        int[] positions = new int[order.length];
        for (int position = 0; position < order.length; position++) {
            positions[order[position]] = position;
        }
        return positions;
    }

    private int[] best() {
        int[] best = IntStream.range(0, size).toArray();
        int starts = Math.min(size, MAX_STARTS);
        for (int start = 0; start < starts && work < MAX_WORK; start++) {
            int[] order = breadthFirst(start * size / starts);
            order = pulled(start % 2 == 0 ? breadthFirst(order[size - 1]) : order);
            sift(order);
            if (span(order) < span(best)) {
                best = order;
            }
        }
        return best;
    }

    private int[] breadthFirst(int start) {
        int[] order = new int[size];
        BitSet seen = new BitSet();
        BitSet seenEdges = new BitSet();
        int length = 0;
        for (int done = 0; done < size; done++) {
            if (done == length) {
                order[length++] = done == 0 ? start : seen.nextClearBit(0);
                seen.set(order[done]);
            }
            for (int edge : incident[order[done]]) {
                if (!seenEdges.get(edge)) {
                    seenEdges.set(edge);
                    for (int vertex : edges.get(edge)) {
                        if (!seen.get(vertex)) {
                            seen.set(vertex);
                            order[length++] = vertex;
                        }
                    }
                }
            }
        }
        return order;
    }

    private int[] pulled(int[] start) {
        int[] best = start;
        long bestSpan = span(start);
        int[] order = start;
        for (int round = 0; round < PULLS; round++) {
            int[] positions = positions(order);
            double[] goals = new double[size];
            Arrays.setAll(goals, vertex -> incident[vertex].length == 0 ? positions[vertex] : 0);
            for (int[] edge : edges) {
                double centre = 0;
                for (int vertex : edge) {
                    centre += (double) positions[vertex] / edge.length;
                }
                for (int vertex : edge) {
                    goals[vertex] += centre / incident[vertex].length;
                }
            }
            int[] next = Arrays.stream(order)
                    .boxed()
                    .sorted(Comparator.comparingDouble(vertex -> goals[vertex]))
                    .mapToInt(Integer::intValue)
                    .toArray();
            if (Arrays.equals(next, order)) {
                break;
            }
            order = next;
            long span = span(order);
            if (span < bestSpan) {
                best = order;
                bestSpan = span;
            }
        }
        return best;
    }

    /** Moves each vertex to its best place, until none gains. */
    private void sift(int[] order) {
        int[] positions = positions(order);
        boolean gained = true;
        while (gained) {
            gained = false;
            for (int vertex = 0; vertex < size && work < MAX_WORK; vertex++) {
                long change = 0;
                long bestChange = 0;
                int bestPosition = positions[vertex];
                for (int end : new int[] {0, size - 1}) {
                    while (positions[vertex] != end) {
                        change += swap(order, positions, positions[vertex] - (end == 0 ? 1 : 0));
                        if (change < bestChange) {
                            bestChange = change;
                            bestPosition = positions[vertex];
                        }
                    }
                }
                while (positions[vertex] > bestPosition) {
                    swap(order, positions, positions[vertex] - 1);
                }
                gained |= bestChange < 0;
            }
        }
    }

    /** Exchanges the vertices at a position and the next, and returns the change in span. */
    private long swap(int[] order, int[] positions, int position) {
        int first = order[position];
        int second = order[position + 1];
        long before = spanAround(first, positions) + spanAround(second, positions);
        order[position] = second;
        order[position + 1] = first;
        positions[first]++;
        positions[second]--;
        return spanAround(first, positions) + spanAround(second, positions) - before;
    }

    private long spanAround(int vertex, int[] positions) {
        long span = 0;
        work++;
        for (int edge : incident[vertex]) {
            span += span(edges.get(edge), positions);
        }
        return span;
    }

    private long span(int[] order) {
        int[] positions = positions(order);
        long span = 0;
        for (int[] edge : edges) {
            span += span(edge, positions);
        }
        return span;
    }

    private int span(int[] edge, int[] positions) {
        int low = size;
        int high = 0;
        for (int vertex : edge) {
            low = Math.min(low, positions[vertex]);
            high = Math.max(high, positions[vertex]);
        }
        work += edge.length;
        return high - low;
    }
}
