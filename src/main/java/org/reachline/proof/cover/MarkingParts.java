package org.reachline.proof.cover;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Splits sets of a cover's markings into strongly connected parts, by Tarjan's search. One thread uses it at a time. */
final class MarkingParts {
    /** It takes that much on the stack and the path, or as a part of its own. */
    private static final int BYTES_PER_MARKING = 32;

    private final CoverGraph graph;
    private final CoverSearch search;

    /** By marking, the number of the last set that it was put into. */
    private final int[] setOf;

    /** By marking, its place on the stack of the search, counted from 1, or 0 if it is not there. */
    private final int[] depth;

    private int sets;

    MarkingParts(Arena arena) {
        graph = arena.graph;
        search = arena.search;
        setOf = search.meter.memory.newInts(graph.size());
        depth = search.meter.memory.newInts(graph.size());
    }

    /** Whether an edge that has been followed stays within a part. */
    boolean isInner(int source, int edge) {
        return setOf[graph.knownTarget(edge)] == setOf[source];
    }

    /** Returns the parts that some edges form among some markings. All those edges have been followed. */
    List<int[]> split(int[] markings, IntPredicate edges) {
        search.spend(4L * markings.length);
        return search.meter.briefly(() -> findParts(markings, edges));
    }

    private List<int[]> findParts(int[] markings, IntPredicate edges) {
        int unplaced = ++sets;
        for (int marking : markings) {
            setOf[marking] = unplaced;
        }
        List<int[]> parts = new ArrayList<>();
        for (int marking : markings) {
            if (setOf[marking] == unplaced) {
                searchFrom(marking, edges, parts);
            }
        }
        return parts;
    }

    private void searchFrom(int root, IntPredicate edges, List<int[]> parts) {
        int unplaced = setOf[root];
        IntArrayList stack = new IntArrayList();
        // For each marking of the path to the one at hand: that marking, its next edge, and the least depth that it
        // reaches.
        IntArrayList path = new IntArrayList();
        int marking = root;
        int edge = graph.firstEdge(root);
        int lowest = push(root, stack);
        while (true) {
            if (edge < graph.firstEdge(marking + 1)) {
                int target = edges.test(edge) ? graph.knownTarget(edge) : marking;
                edge++;
                if (setOf[target] == unplaced && depth[target] > 0) {
                    lowest = Math.min(lowest, depth[target]);
                } else if (setOf[target] == unplaced) {
                    path.push(marking);
                    path.push(edge);
                    path.push(lowest);
                    marking = target;
                    edge = graph.firstEdge(target);
                    lowest = push(target, stack);
                }
            } else {
                if (lowest == depth[marking]) {
                    parts.add(popPart(lowest - 1, stack));
                }
                if (path.isEmpty()) {
                    return;
                }
                lowest = Math.min(lowest, path.popInt());
                edge = path.popInt();
                marking = path.popInt();
            }
        }
    }

    private int push(int marking, IntArrayList stack) {
        search.meter.tick(1);
        search.meter.charge(BYTES_PER_MARKING);
        stack.push(marking);
        depth[marking] = stack.size();
        return stack.size();
    }

    private int[] popPart(int first, IntArrayList stack) {
        int[] part = stack.subList(first, stack.size()).toIntArray();
        stack.size(first);
        sets++;
        for (int marking : part) {
            setOf[marking] = sets;
            depth[marking] = 0;
        }
        return part;
    }
}
