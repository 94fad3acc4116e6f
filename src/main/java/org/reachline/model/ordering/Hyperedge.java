package org.reachline.model.ordering;

/** Vertices that should stand close together in the order of one layer. */
record Hyperedge(int layer, int[] vertices, int weight) {
    /** Returns the distance between its outermost vertices, times its weight. */
    long span(int[] positions) {
        int lowest = Integer.MAX_VALUE;
        int highest = 0;
        for (int vertex : vertices) {
            lowest = Math.min(lowest, positions[vertex]);
            highest = Math.max(highest, positions[vertex]);
        }
        return (long) (highest - lowest) * weight;
    }

    double centre(int[] positions) {
        double sum = 0;
        for (int vertex : vertices) {
            sum += positions[vertex];
        }
        return sum / vertices.length;
    }
}
