package org.reachline.model.canonical;

/**
 * A graph's edges, each listed at both of its ends. Those of vertex {@code v} lie from {@code starts[v]} up to {@code
 * starts[v + 1]}.
 *
 * @param weights a hash of each edge's label and direction
 */
record Adjacency(int[] starts, int[] neighbours, long[] weights) {
    static Adjacency of(int vertexCount, int edgeCount, int[] ends, long[] labels) {
        int[] starts = new int[vertexCount + 1];
        for (int end = 0; end < 2 * edgeCount; end++) {
            starts[ends[end] + 1]++;
        }
        for (int vertex = 0; vertex < vertexCount; vertex++) {
            starts[vertex + 1] += starts[vertex];
        }
        int[] next = starts.clone();
        int[] neighbours = new int[2 * edgeCount];
        long[] weights = new long[2 * edgeCount];
        for (int end = 0; end < 2 * edgeCount; end++) {
            int slot = next[ends[end]]++;
            neighbours[slot] = ends[end ^ 1];
            weights[slot] = Hashes.mix(end & 1, labels[end / 2]);
        }
        return new Adjacency(starts, neighbours, weights);
    }

    int vertexCount() {
        return starts.length - 1;
    }

    /** Returns a hash of the edges under a renumbering of the vertices. */
    long hashUnder(int[] ranks) {
        long hash = 0;
        for (int vertex = 0; vertex < ranks.length; vertex++) {
            for (int edge = starts[vertex]; edge < starts[vertex + 1]; edge++) {
                hash += Hashes.mix(weights[edge], (long) ranks[vertex] << 32 | ranks[neighbours[edge]]);
            }
        }
        return hash;
    }
}
