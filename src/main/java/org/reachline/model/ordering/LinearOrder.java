package org.reachline.model.ordering;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Searches for an order of a hypergraph with a small total span. It starts from the best order of a coarser graph and
 * from several breadth-first orders, pulls vertices to the centres of their edges, then moves them one by one.
 * Deterministic, and bounded in work.
 */
public final class LinearOrder {
    private static final int MAX_STARTS = 6;
    private static final int FEW_VERTICES = 10;
    private static final int PULLS = 20;
    private static final int REACH = 32;
    private static final long MAX_WORK = 4_000_000;

    private final Hypergraph graph;
    private long workLeft;

    private LinearOrder(Hypergraph graph, long work) {
        workLeft = work;
        this.graph = graph;
    }

    /** Returns the vertices from first to last. */
    public static int[] of(Hypergraph graph) {
        return new LinearOrder(graph, MAX_WORK).best();
    }

    private int[] best() {
        Arrangement best = arrange(IntStream.range(0, graph.size).toArray());
        if (graph.size > FEW_VERTICES) {
            Coarsening coarse = new Coarsening(graph);
            if (coarse.size() < graph.size * 9 / 10) {
                best = arrange(coarse.expand(new LinearOrder(coarse.graph(), workLeft / 2).best()));
                sift(best);
            }
        }
        int starts = Math.min(graph.size, MAX_STARTS);
        for (int start = 0; start < starts && workLeft > 0; start++) {
            int[] order = graph.breadthFirst(start * graph.size / starts);
            Arrangement candidate = pull(start % 2 == 0 ? graph.breadthFirst(order[graph.size - 1]) : order);
            sift(candidate);
            if (candidate.span() < best.span()) {
                best = candidate;
            }
        }
        return best.order();
    }

    private Arrangement pull(int[] start) {
        Arrangement best = arrange(start);
        int[] order = start;
        for (int round = 0; round < PULLS; round++) {
            int[] next = Orders.pulled(Orders.positions(order), graph.edges, order);
            if (Arrays.equals(next, order)) {
                break;
            }
            order = next;
            Arrangement candidate = arrange(order);
            if (candidate.span() < best.span()) {
                best = candidate;
            }
        }
        return best;
    }

    private void sift(Arrangement arrangement) {
        boolean gained = true;
        while (gained) {
            gained = false;
            for (int vertex = 0; vertex < graph.size && arrangement.work() < workLeft; vertex++) {
                gained |= arrangement.sift(vertex, REACH);
            }
        }
        workLeft -= arrangement.work();
    }

    private Arrangement arrange(int[] order) {
        Arrangement arrangement = new Arrangement(graph, order);
        workLeft -= arrangement.work();
        return arrangement;
    }
}
