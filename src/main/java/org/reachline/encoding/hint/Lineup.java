package org.reachline.encoding.hint;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lines up vertices so that the members of each group stand close: a depth-first order, improved by moving each vertex
 * to the mean centre of its groups (the FORCE heuristic of Aloul, Markov and Sakallah). Deterministic.
 */
final class Lineup {
    private static final int ROUNDS = 24;

    private Lineup() {}

    /** Returns the position of each vertex. */
    static int[] positions(int vertices, int[][] groups) {
        int[] positions = depthFirst(vertices, groups);
        int[] best = positions;
        long bestSpan = span(best, groups);
        for (int round = 0; round < ROUNDS; round++) {
            int[] moved = pulled(positions, groups);
            if (Arrays.equals(moved, positions)) {
                break;
            }
            positions = moved;
            long span = span(positions, groups);
            if (span < bestSpan) {
                best = positions;
                bestSpan = span;
            }
        }
        return best;
    }

    /** Returns the indexes of the keys, by rising key. */
    private static int[] sortedBy(double[] keys) {
        return IntStream.range(0, keys.length)
                .boxed()
                .sorted(Comparator.comparingDouble(index -> keys[index]))
                .mapToInt(Integer::intValue)
                .toArray();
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

    private static int[] pulled(int[] positions, int[][] groups) {
        double[] pulls = new double[positions.length];
        int[] degrees = new int[positions.length];
        for (int[] group : groups) {
            double sum = 0;
            for (int vertex : group) {
                sum += positions[vertex];
            }
            for (int vertex : group) {
                if (group.length > 1) {
                    pulls[vertex] += sum / group.length;
                    degrees[vertex]++;
                }
            }
        }
        for (int vertex = 0; vertex < positions.length; vertex++) {
            pulls[vertex] = degrees[vertex] == 0 ? positions[vertex] : pulls[vertex] / degrees[vertex];
        }
        int[] order = sortedBy(pulls);
        int[] moved = new int[positions.length];
        for (int position = 0; position < order.length; position++) {
            moved[order[position]] = position;
        }
        return moved;
    }

    private static long span(int[] positions, int[][] groups) {
        long span = 0;
        for (int[] group : groups) {
            int lowest = Integer.MAX_VALUE;
            int highest = 0;
            for (int vertex : group) {
                lowest = Math.min(lowest, positions[vertex]);
                highest = Math.max(highest, positions[vertex]);
            }
            span += Math.max(0, highest - lowest);
        }
        return span;
    }
}
