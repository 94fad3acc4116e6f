package org.reachline.model.ordering;

/** An order of a hypergraph's vertices with its total span, which is kept up to date as vertices move. */
final class Arrangement {
    private static final int ABSENT = -1;

    private final Hypergraph graph;
    private final int[] order;
    private final int[] positions;
    /** For each layer, each vertex's place among the vertices of that layer. */
    private final int[][] ranks;

    private long span;
    private long work;

    Arrangement(Hypergraph graph, int[] order) {
        this.graph = graph;
        this.order = order.clone();
        positions = Orders.positions(order);
        ranks = new int[graph.layers.size()][graph.size];
        for (int layer = 0; layer < ranks.length; layer++) {
            int rank = 0;
            for (int vertex : order) {
                ranks[layer][vertex] = graph.layers.get(layer).vertices().contains(vertex) ? rank++ : ABSENT;
            }
        }
        graph.edges.forEach(edge -> span += span(edge));
    }

    int[] order() {
        return order.clone();
    }

    long span() {
        return span;
    }

    long work() {
        return work;
    }

    /** Moves a vertex to its best place within some distance, and returns whether the span fell. */
    boolean sift(int vertex, int reach) {
        long before = span;
        long best = span;
        int bestPosition = positions[vertex];
        for (int end : new int[] {Math.max(0, bestPosition - reach), Math.min(graph.size - 1, bestPosition + reach)}) {
            while (positions[vertex] != end) {
                swap(positions[vertex] > end ? positions[vertex] - 1 : positions[vertex]);
                if (span < best) {
                    best = span;
                    bestPosition = positions[vertex];
                }
            }
        }
        while (positions[vertex] > bestPosition) {
            swap(positions[vertex] - 1);
        }
        return span < before;
    }

    /** Exchanges the vertices at a position and the next. */
    private void swap(int position) {
        int first = order[position];
        int second = order[position + 1];
        span -= spanAround(first) + spanAround(second);
        order[position] = second;
        order[position + 1] = first;
        positions[first]++;
        positions[second]--;
        for (int[] layer : ranks) {
            if (layer[first] != ABSENT && layer[second] != ABSENT) {
                layer[first]++;
                layer[second]--;
            }
        }
        work += ranks.length;
        span += spanAround(first) + spanAround(second);
    }

    private long spanAround(int vertex) {
        long sum = 0;
        for (Hyperedge edge : graph.incident[vertex]) {
            sum += span(edge);
        }
        return sum;
    }

    private long span(Hyperedge edge) {
        work += edge.vertices().length;
        return edge.span(ranks[edge.layer()]);
    }
}
