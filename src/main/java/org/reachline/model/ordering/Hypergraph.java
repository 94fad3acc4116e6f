package org.reachline.model.ordering;

import com.google.common.collect.ContiguousSet;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Vertices that must share one order, with edges that should span few places in it. The edges come in layers, one for
 * each configuration, and a span counts only the vertices that the edge's layer has. Immutable.
 */
public final class Hypergraph {
    final int size;
    final List<Layer> layers;
    final List<Hyperedge> edges = new ArrayList<>();
    final Hyperedge[][] incident;

    /** Each edge lists different vertices of the layer; a repeated edge weighs more. */
    public record Layer(Set<Integer> vertices, List<int[]> edges) {}

    public Hypergraph(int size, List<Layer> layers) {
        this.size = size;
        this.layers = layers;
        for (int index = 0; index < layers.size(); index++) {
            int layer = index;
            Map<List<Integer>, Integer> weights = new LinkedHashMap<>();
            layers.get(layer).edges().stream()
                    .filter(edge -> edge.length > 1)
                    .forEach(edge ->
                            weights.merge(Arrays.stream(edge).sorted().boxed().toList(), 1, Integer::sum));
            weights.forEach((vertices, weight) -> edges.add(new Hyperedge(layer, Ints.toArray(vertices), weight)));
        }
        int[] degrees = new int[size];
        edges.forEach(edge -> Arrays.stream(edge.vertices()).forEach(vertex -> degrees[vertex]++));
        incident = Arrays.stream(degrees).mapToObj(Hyperedge[]::new).toArray(Hyperedge[][]::new);
        for (Hyperedge edge : edges) {
            for (int vertex : edge.vertices()) {
                incident[vertex][--degrees[vertex]] = edge;
            }
        }
    }

    /** Returns a graph with one layer, which has all vertices. */
    public static Hypergraph of(int size, List<int[]> edges) {
        return new Hypergraph(size, List.of(new Layer(ContiguousSet.closedOpen(0, size), edges)));
    }

    public Hypergraph withoutEdgesAt(int vertex) {
        return new Hypergraph(
                size,
                layers.stream()
                        .map(layer -> new Layer(
                                layer.vertices(),
                                layer.edges().stream()
                                        .filter(edge -> !Ints.contains(edge, vertex))
                                        .toList()))
                        .toList());
    }

    /** Returns for each vertex the others that share an edge with it. */
    int[][] neighbours() {
        BitSet[] neighbours = Stream.generate(BitSet::new).limit(size).toArray(BitSet[]::new);
        for (Hyperedge edge : edges) {
            BitSet members = new BitSet();
            Arrays.stream(edge.vertices()).forEach(members::set);
            Arrays.stream(edge.vertices()).forEach(vertex -> neighbours[vertex].or(members));
        }
        return IntStream.range(0, size)
                .mapToObj(vertex -> neighbours[vertex].stream()
                        .filter(other -> other != vertex)
                        .toArray())
                .toArray(int[][]::new);
    }

    /** Returns all vertices by their distance from one. */
    int[] breadthFirst(int start) {
        return walk(start, new int[size]);
    }

    /** Returns a number for each vertex, which it shares with just those that it is connected to. */
    public int[] connectedGroups() {
        int[] groups = new int[size];
        walk(0, groups);
        return groups;
    }

    private int[] walk(int start, int[] groups) {
        int[] order = new int[size];
        BitSet seen = new BitSet();
        Set<Hyperedge> followed = Collections.newSetFromMap(new IdentityHashMap<>());
        int length = 0;
        int group = 0;
        for (int done = 0; done < size; done++) {
            if (done == length) {
                order[length++] = done == 0 ? start : seen.nextClearBit(0);
                seen.set(order[done]);
                group++;
            }
            groups[order[done]] = group;
            for (Hyperedge edge : incident[order[done]]) {
                if (followed.add(edge)) {
                    for (int vertex : edge.vertices()) {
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
}
