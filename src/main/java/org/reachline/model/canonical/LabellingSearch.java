package org.reachline.model.canonical;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ordering.Orders;

/**
 * Finds canonical ranks by individualisation and refinement. Where refinement leaves a cell of several vertices, each
 * is singled out in turn; the leaf with the least traces and edge hash wins. Branches that an automorphism maps onto
 * earlier ones are skipped.
 *
 * <p>Past a budget of steps, the best leaf so far is taken. That is still canonical if the cells on the way held only
 * truly interchangeable vertices, as they do for copies of a module and for rings. One instance serves one search.
 */
final class LabellingSearch {
    private static final long MAX_STEPS = 5_000_000;
    private static final int MAX_DEPTH = 400;

    private final Adjacency graph;
    private final Refiner refiner;
    private final int[] path = new int[MAX_DEPTH];

    /** Those of the cell from which each vertex of the path was taken. */
    private final Orbits[] orbits = new Orbits[MAX_DEPTH];

    /** The traces on the way to the best leaf, or to the branch that is about to give a better one. */
    private final long[] bestTraces = new long[MAX_DEPTH];

    private boolean symmetric;
    private @Nullable Leaf best;
    private long steps;

    private record Leaf(int[] order, long hash, int[] path) {}

    LabellingSearch(Adjacency graph) {
        this.graph = graph;
        refiner = new Refiner(graph);
    }

    int[] ranks(long[] colours) {
        if (colours.length == 0) {
            return new int[0];
        }
        search(refiner.refine(colours), 0, 0);
        return Orders.positions(requireNonNull(best).order());
    }

    long steps() {
        return steps + refiner.steps();
    }

    boolean hasFoundSymmetry() {
        return symmetric;
    }

    /** Returns the depth at which the search goes on. */
    private int search(Partition partition, int fromCell, int depth) {
        int cell = partition.firstOpenCell(fromCell);
        if (cell < 0 || depth == MAX_DEPTH || exhausted()) {
            for (; cell >= 0; cell = partition.firstOpenCell(cell)) {
                refiner.individualise(partition, partition.order()[cell]);
            }
            return visitLeaf(partition, depth);
        }
        int[] members = Arrays.copyOfRange(partition.order(), cell, partition.cellEnds()[cell]);
        int splits = partition.splits().size();
        orbits[depth] = new Orbits(members);
        for (int index = 0; index < members.length; index++) {
            if (orbits[depth].isFirst(index)) {
                int resumeDepth = branch(partition, cell, members[index], depth);
                if (resumeDepth < depth || exhausted()) {
                    return resumeDepth;
                }
                partition.undoSplits(splits);
            }
        }
        return depth;
    }

    private int branch(Partition partition, int cell, int vertex, int depth) {

        steps += graph.vertexCount();
        long trace = refiner.individualise(partition, vertex);
        if (best == null || trace < bestTraces[depth]) {
            best = null;
            bestTraces[depth] = trace;
        } else if (trace > bestTraces[depth]) {
            return depth;
        }
        path[depth] = vertex;

        return search(partition, cell, depth + 1);
    }

    private int visitLeaf(Partition partition, int depth) {
        steps += graph.neighbours().length;
        long hash = graph.hashUnder(partition.positions());
        if (best == null || hash < best.hash()) {
            best = new Leaf(partition.order().clone(), hash, Arrays.copyOf(path, depth));
        } else if (hash == best.hash()) {
            symmetric = true;
            int parting = Arrays.mismatch(Arrays.copyOf(path, depth), best.path());
            // The automorphism between the two leaves moves none of the vertices that their paths share.
            for (int level = 0; level <= parting && level < depth; level++) {
                orbits[level].merge(partition, best.order());
            }
            return parting;
        }
        return depth;
    }

    private boolean exhausted() {
        return steps() > MAX_STEPS;
    }
}
