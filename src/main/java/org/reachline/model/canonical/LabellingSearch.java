package org.reachline.model.canonical;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** The traces on the way to the best leaf, or to the branch that is about to give a better one. */
    private final long[] bestTraces = new long[MAX_DEPTH];

    private final List<int[]> automorphisms = new ArrayList<>();
    private @Nullable Leaf best;
    private long steps;

    private record Leaf(Partition partition, long hash, int[] path) {}

    LabellingSearch(Adjacency graph) {
        this.graph = graph;
        refiner = new Refiner(graph);
    }

    int[] ranks(long[] colours) {
        if (colours.length == 0) {
            return new int[0];
        }
        search(refiner.refine(colours), 0, 0);
        return requireNonNull(best).partition().positions();
    }

    boolean hasFoundSymmetry() {
        return !automorphisms.isEmpty();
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
        Orbits orbits = new Orbits(partition, cell);
        int merged = 0;
        for (int position = cell; position < partition.cellEnds()[cell]; position++) {
            for (; position > cell && merged < automorphisms.size(); merged++) {
                if (fixesPath(automorphisms.get(merged), depth)) {
                    orbits.merge(automorphisms.get(merged));
                }
            }
            if (orbits.isFirst(position)) {
                int resumeDepth = branch(partition, cell, partition.order()[position], depth);
                if (resumeDepth < depth || exhausted()) {
                    return resumeDepth;
                }
            }
        }
        return depth;
    }

    private int branch(Partition partition, int cell, int vertex, int depth) {
        Partition child = partition.copy();
        steps += graph.vertexCount();
        long trace = refiner.individualise(child, vertex);
        if (best == null || trace < bestTraces[depth]) {
            best = null;
            bestTraces[depth] = trace;
        } else if (trace > bestTraces[depth]) {
            return depth;
        }
        path[depth] = vertex;
        return search(child, cell, depth + 1);
    }

    private int visitLeaf(Partition partition, int depth) {
        steps += graph.neighbours().length;
        Leaf leaf = new Leaf(partition, graph.hashUnder(partition.positions()), Arrays.copyOf(path, depth));
        if (best == null || leaf.hash() < best.hash()) {
            best = leaf;
        } else if (leaf.hash() == best.hash()) {
            int[] bestOrder = best.partition().order();
            automorphisms.add(Arrays.stream(partition.positions())
                    .map(rank -> bestOrder[rank])
                    .toArray());
            return Arrays.mismatch(leaf.path(), best.path());
        }
        return depth;
    }

    private boolean fixesPath(int[] automorphism, int depth) {
        for (int level = 0; level < depth; level++) {
            if (automorphism[path[level]] != path[level]) {
                return false;
            }
        }
        return true;
    }

    private boolean exhausted() {
        return steps + refiner.steps() > MAX_STEPS;
    }
}
