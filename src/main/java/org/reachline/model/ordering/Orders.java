package org.reachline.model.ordering;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Steps that the searches for an order share. An order lists vertices; positions give each vertex's place in one. */
public final class Orders {
    private Orders() {}

    public static int[] positions(int[] order) {
        int[] positions = new int[order.length];
        for (int position = 0; position < order.length; position++) {
            positions[order[position]] = position;
        }
        return positions;
    }

    /**
     * Returns the order in which each vertex has moved to the mean centre of its edges: one round of the FORCE
     * heuristic of Aloul, Markov and Sakallah.
     *
     * @param tieOrder that of vertices which move to the same point
     */
    static int[] pulled(int[] positions, List<Hyperedge> edges, int[] tieOrder) {
        double[] pulls = new double[positions.length];
        double[] weights = new double[positions.length];
        for (Hyperedge edge : edges) {
            double centre = edge.centre(positions);
            for (int vertex : edge.vertices()) {
                pulls[vertex] += centre * edge.weight();
                weights[vertex] += edge.weight();
            }
        }
        return Arrays.stream(tieOrder)
                .boxed()
                .sorted(Comparator.comparingDouble(
                        vertex -> weights[vertex] == 0 ? positions[vertex] : pulls[vertex] / weights[vertex]))
                .mapToInt(Integer::intValue)
                .toArray();
    }
}
