package org.reachline.model.ordering;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Improves an order of a net's levels by what must be remembered across each cut between two of them. That is the number
 * of independent invariants that the cut divides, the iRank of Amparore, Ciardo, Donatelli and Miner, and to a lesser
 * degree the edges that it cuts. A diagram's width is exponential in those, so a cut costs their square.
 * Deterministic, and bounded in work.
 */
public final class NarrowCuts {
    private static final int REACH = 24;
    private static final long MAX_WORK = 30_000_000;
    private static final long WORK_PER_PAIR = 16_000;
    /** The echelon forms take four bytes for each pair of columns. */
    private static final int MAX_COLUMNS = 1_500;

    /** What an edge counts beside an invariant. */
    private static final double EDGE_WEIGHT = 0.05;

    private final Hypergraph graph;
    private final int[][] columns;
    private final int[] order;
    private final int[] positions;
    private final Echelon fromTop;
    private final Echelon fromBottom;
    /** For the cut before each position: the rank of the columns above it plus that of those below, less the whole rank. */
    private final int[] ranks;

    private final int[] cutEdges;
    private final double[] costs;
    private long work;

    private NarrowCuts(Hypergraph graph, int[][] columns, List<SparseRow> effects, int[] start) {
        this.graph = graph;
        this.columns = columns;
        order = start.clone();
        positions = Orders.positions(order);
        int[] columnOrder = Arrays.stream(order)
                .flatMap(vertex -> Arrays.stream(columns[vertex]))
                .toArray();
        fromTop = new Echelon(effects, columnOrder, MAX_WORK);
        Ints.reverse(columnOrder);
        fromBottom = new Echelon(effects, columnOrder, MAX_WORK);
        ranks = new int[order.length + 1];
        cutEdges = new int[order.length + 1];
        costs = new double[order.length + 1];
        for (int position = 0; position < order.length; position++) {
            measureCutAfter(position);
        }
    }

    /**
     * Returns an order that costs no more than the given one.
     *
     * @param columns for each vertex, the places that it stands for
     * @param effects for each transition, what it adds to the places
     */
    public static int[] improve(Hypergraph graph, int[][] columns, List<SparseRow> effects, int[] start) {
        return start.length < 3
                        || Arrays.stream(columns).mapToInt(some -> some.length).sum() > MAX_COLUMNS
                ? start
                : new NarrowCuts(graph, columns, effects, start).search();
    }

    private double totalCost() {
        return Arrays.stream(costs).sum();
    }

    /** Simulated annealing, in which a step draws a vertex's new position by how good each nearby one is. */
    private int[] search() {
        SplittableRandom random = new SplittableRandom(0);
        long before = work();
        long maxWork = Math.min(MAX_WORK, WORK_PER_PAIR * order.length * order.length);
        int[] best = order.clone();
        double bestCost = totalCost();
        while (work() - before < maxWork) {
            double heat = 1 - (double) (work() - before) / maxWork;
            resettle(random.nextInt(order.length), heat * heat * 0.5, random);
            work += order.length / 4 + 1;
            if (totalCost() < bestCost) {
                bestCost = totalCost();
                best = order.clone();
            }
        }
        return best;
    }

    private void resettle(int from, double temperature, SplittableRandom random) {
        int vertex = order[from];
        int step = random.nextBoolean() ? 1 : -1;
        int reach = random.nextInt(8) == 0 ? order.length : REACH;
        int end = Math.clamp(from + (long) step * (1 + random.nextInt(reach)), 0, order.length - 1);
        double scale = temperature * costs[Math.max(1, from)];
        double change = 0;
        double least = scale * Math.log(random.nextDouble());
        int chosen = from;
        while (positions[vertex] != end) {
            change += swap(step > 0 ? positions[vertex] : positions[vertex] - 1);
            double drawn = change + scale * Math.log(random.nextDouble());
            if (drawn < least) {
                least = drawn;
                chosen = positions[vertex];
            }
        }
        while (positions[vertex] != chosen) {
            swap(step > 0 ? positions[vertex] - 1 : positions[vertex]);
        }
    }

    /** Exchanges the vertices at a position and the next, and returns the change in cost. */
    private double swap(int position) {
        int upper = order[position];
        int lower = order[position + 1];
        for (int rising : columns[lower]) {
            for (int index = columns[upper].length - 1; index >= 0; index--) {
                fromTop.exchange(columns[upper][index], rising);
                fromBottom.exchange(rising, columns[upper][index]);
            }
        }
        order[position] = lower;
        order[position + 1] = upper;
        positions[lower]--;
        positions[upper]++;
        double before = costs[position + 1];
        measureCutAfter(position);
        return costs[position + 1] - before;
    }

    private void measureCutAfter(int position) {
        int vertex = order[position];
        int edges = cutEdges[position];
        for (Hyperedge edge : graph.incident[vertex]) {
            boolean above = false;
            boolean below = false;
            for (int other : edge.vertices()) {
                above |= positions[other] < position;
                below |= positions[other] > position;
            }
            edges += (above ? 0 : 1) - (below ? 0 : 1);
            work += edge.vertices().length;
        }
        cutEdges[position + 1] = edges;
        ranks[position + 1] =
                ranks[position] + fromTop.pivotsAmong(columns[vertex]) - fromBottom.pivotsAmong(columns[vertex]);
        costs[position + 1] = Math.pow(1 + ranks[position + 1] + EDGE_WEIGHT * edges, 2);
        work += 20;
    }

    private long work() {
        return work + fromTop.work() + fromBottom.work();
    }
}
