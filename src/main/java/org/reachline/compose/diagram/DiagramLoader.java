package org.reachline.compose.diagram;

import org.reachline.states.markings.DiagramLevel;

/** Copies a stored diagram into a forest. */
public final class DiagramLoader {
    private DiagramLoader() {}

    /** Returns the set. {@code values} gives, for each level and each stored value, the forest's value. */
    public static int load(Forest forest, DiagramLevel[] levels, int[][] values) {
        int[] below = {Forest.UNIT};
        for (int index = levels.length - 1; index >= 0; index--) {
            DiagramLevel level = levels[index];
            int[] nodes = new int[level.nodes()];
            for (int node = DiagramLevel.FIRST_NODE; node < nodes.length; node++) {
                NodeBuilder builder = forest.open();
                for (int edge = level.starts()[node]; edge < level.starts()[node + 1]; edge++) {
                    builder.add(values[index][level.values()[edge]], below[level.children()[edge]]);
                }
                nodes[node] = forest.finish(builder);
            }
            below = nodes;
        }
        return below.length > DiagramLevel.FIRST_NODE ? below[DiagramLevel.FIRST_NODE] : Forest.EMPTY;
    }
}
