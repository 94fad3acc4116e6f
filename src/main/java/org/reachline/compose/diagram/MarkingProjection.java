package org.reachline.compose.diagram;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntBinaryOperator;
import org.reachline.states.markings.DiagramWriter;
import org.reachline.states.markings.PlaceGroup;

/** Copies a set out of its forest with its values merged into classes. The weights still count its vectors. Use once. */
public final class MarkingProjection {
    private static final int GAVE_UP = -1;

    private final Forest forest;
    private final IntBinaryOperator classes;
    private final DiagramWriter writer;
    private final long mostEdges;
    private final Int2IntOpenHashMap copies = new Int2IntOpenHashMap();

    private MarkingProjection(Forest forest, List<PlaceGroup> groups, IntBinaryOperator classes, long mostEdges) {
        this.forest = forest;
        this.classes = classes;
        this.mostEdges = mostEdges;
        writer = new DiagramWriter(groups);
    }

    /** Returns nothing if the copy would have too many edges. {@code classes} takes a level and a value. */
    public static Optional<DiagramWriter> of(
            Forest forest, int set, List<PlaceGroup> groups, IntBinaryOperator classes, long mostEdges) {
        MarkingProjection projection = new MarkingProjection(forest, groups, classes, mostEdges);
        return projection.copy(set, 0) == GAVE_UP ? Optional.empty() : Optional.of(projection.writer);
    }

    private int copy(int node, int level) {
        int known = node <= Forest.UNIT ? DiagramWriter.END : copies.getOrDefault(node, GAVE_UP);
        if (known != GAVE_UP || writer.edges() > mostEdges) {
            return known;
        }
        Nodes nodes = forest.nodes;
        forest.meter.upkeep(nodes.width(node));
        long[] edges = new long[nodes.width(node)];
        for (int index = 0; index < edges.length; index++) {
            int child = copy(nodes.child(node, index), level + 1);
            if (child == GAVE_UP) {
                return GAVE_UP;
            }
            edges[index] = (long) classes.applyAsInt(level, nodes.value(node, index)) << Integer.SIZE | child;
        }
        Arrays.sort(edges);
        for (int first = 0, end = 1; end <= edges.length; end++) {
            if (end == edges.length || edges[end] != edges[first]) {
                writer.addEdge(level, (int) (edges[first] >>> Integer.SIZE), (int) edges[first], end - first);
                first = end;
            }
        }
        int copy = writer.closeNode(level);
        copies.put(node, copy);
        return copy;
    }
}
