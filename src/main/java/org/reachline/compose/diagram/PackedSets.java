package org.reachline.compose.diagram;

import java.util.List;

/**
 * Some sets outside their forest, with the nodes that they share once, in about a byte for each edge. A {@link DiagramPacker} makes them,
 * and a {@link DiagramLoader} reads them. Immutable.
 *
 * @param roots for each set, its node's number on the top level, or 0 if it is empty
 * @param levels from the top down
 */
public record PackedSets(int[] roots, List<Level> levels) {
    /**
     * The nodes of one level, which are numbered from 1. Below the last level, 1 is the end of a vector.
     *
     * @param compressed the values that occur, each with its meaning; then the nodes' widths, the edges' values, and their children
     */
    public record Level(int nodes, int plainLength, byte[] compressed) {}

    public long bytes() {
        return levels.stream().mapToLong(level -> level.compressed().length).sum();
    }
}
