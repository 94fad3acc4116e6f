package org.reachline.model.ordering;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A smaller hypergraph in which close neighbours are one vertex, so that a search can move them together. */
final class Coarsening {
    private static final int MAX_CLUSTER = 5;
    private static final int NO_CLUSTER = -1;

    private final Hypergraph fine;
    private final int[] clusterOf;
    private final List<List<Integer>> clusters = new ArrayList<>();

    Coarsening(Hypergraph fine) {
        this.fine = fine;
        clusterOf = new int[fine.size];
        Arrays.fill(clusterOf, NO_CLUSTER);
        double[] degrees = new double[fine.size];
        Arrays.setAll(
                degrees,
                vertex -> Arrays.stream(fine.incident[vertex])
                        .mapToInt(Hyperedge::weight)
                        .sum());
        IntStream.range(0, fine.size)
                .boxed()
                .sorted(Comparator.comparingDouble(vertex -> degrees[vertex]))
                .forEach(vertex -> place(vertex, degrees));
    }

    int size() {
        return clusters.size();
    }

    Hypergraph graph() {
        return new Hypergraph(
                clusters.size(),
                fine.layers.stream()
                        .map(layer -> new Hypergraph.Layer(
                                layer.vertices().stream()
                                        .map(vertex -> clusterOf[vertex])
                                        .collect(Collectors.toSet()),
                                layer.edges().stream()
                                        .map(edge -> Arrays.stream(edge)
                                                .map(vertex -> clusterOf[vertex])
                                                .distinct()
                                                .toArray())
                                        .toList()))
                        .toList());
    }

    /** Turns an order of the clusters into one of their vertices. */
    int[] expand(int[] order) {
        return Arrays.stream(order)
                .flatMap(cluster -> clusters.get(cluster).stream().mapToInt(Integer::intValue))
                .toArray();
    }

    /** Pairs a vertex with its closest neighbour, or adds it to that one's cluster if it hangs mostly on it. */
    private void place(int vertex, double[] degrees) {
        if (clusterOf[vertex] != NO_CLUSTER) {
            return;
        }
        Map<Integer, Double> ties = new TreeMap<>();
        for (Hyperedge edge : fine.incident[vertex]) {
            for (int other : edge.vertices()) {
                if (other != vertex) {
                    ties.merge(other, (double) edge.weight() / (edge.vertices().length - 1), Double::sum);
                }
            }
        }
        Optional<Map.Entry<Integer, Double>> closest = ties.entrySet().stream()
                .max(Comparator.comparingDouble(tie -> tie.getValue() / Math.sqrt(degrees[tie.getKey()])));
        int neighbour = closest.map(Map.Entry::getKey).orElse(vertex);
        if (clusterOf[neighbour] == NO_CLUSTER) {
            join(neighbour, newCluster());
        }
        if (neighbour != vertex) {
            List<Integer> members = clusters.get(clusterOf[neighbour]);
            boolean hangs = 2 * closest.orElseThrow().getValue() > degrees[vertex];
            join(vertex, members.size() < (hangs ? MAX_CLUSTER : 2) ? clusterOf[neighbour] : newCluster());
        }
    }

    private int newCluster() {
        clusters.add(new ArrayList<>());
        return clusters.size() - 1;
    }

    private void join(int vertex, int cluster) {
        clusterOf[vertex] = cluster;
        clusters.get(cluster).add(vertex);
    }
}
