package org.reachline.states.markings;

import java.util.Arrays;
import java.util.List;
import org.reachline.platform.memory.MemoryAccount;

/**
 * Packed markings of one configuration, in any order, on their way into a diagram. They are sorted, so that each node's
 * edges come together, and are never unpacked. One thread uses it at a time.
 */
final class MarkingRows {
    private static final int EDGES_PER_CHARGE = 1 << 12;

    /**
     * The first thread to reach its last row makes the JVM discard the compiled code. Other threads then interpret
     * what their present call calls, so no call may be long.
     */
    private static final int ROWS_PER_CALL = 1 << 12;

    final PackedRows rows;
    private final PackedField[] levels;
    private final MemoryAccount memory;

    /** For each level, the node that was closed last. */
    private final int[] latestNodes;

    // Of the row that was written last: where the next parts from it, and the first level whose node no other row
    // passes.
    private int lastParting;
    private int lastAlone = Integer.MAX_VALUE;

    MarkingRows(List<PackedField> fields, int words, boolean weighted, MemoryAccount memory) {
        this.memory = memory;
        levels = FieldLevels.of(fields);
        latestNodes = new int[levels.length];
        rows = new PackedRows(fields, words, weighted, memory);
    }

    /** Makes the diagram, and gives back the rows' memory. */
    MarkingDiagram finish(int configuration, MarkingDiagram.Kind kind) {
        rows.sort();
        DiagramWriter writer =
                new DiagramWriter(Arrays.stream(levels).map(PackedField::group).toList());
        try (MemoryAccount nodes = memory.newAccount()) {
            for (int first = 0; first < rows.size(); first += ROWS_PER_CALL) {
                writeSome(first, writer, nodes);
            }
            if (rows.size() > 0) {
                writer.closeNode(0);
            }
            rows.reserve(0);
            return writer.finish(configuration, kind);
        }
    }

    private void writeSome(int first, DiagramWriter writer, MemoryAccount nodes) {
        for (int row = first; row < Math.min(first + ROWS_PER_CALL, rows.size()); row++) {
            write(row, writer);
            if (writer.edges() * DiagramWriter.BYTES_PER_EDGE > nodes.heldBytes()) {
                nodes.take((long) EDGES_PER_CHARGE * DiagramWriter.BYTES_PER_EDGE);
            }
        }
    }

    /** Adds a row's edges from the bottom up, and closes the nodes below the top that the next row does not pass. */
    private void write(int row, DiagramWriter writer) {
        int parting = row + 1 == rows.size() ? 0 : partingLevel(row);
        int alone = Math.max(lastParting, parting) + 1;
        int level = levels.length - 1;
        int child = DiagramWriter.END;
        // Wide markings mostly end like the one before. Where both are alone, that end has the same nodes.
        while (level >= Math.max(alone, lastAlone) && valueAt(level, row) == valueAt(level, row - 1)) {
            child = latestNodes[level--];
        }
        writer.addEdge(level, valueAt(level, row), child, rows.numberOf(row));
        for (; level > parting; level--) {
            long common = writer.takeCommonWeight(level);
            latestNodes[level] = writer.closeNode(level);
            writer.addEdge(level - 1, valueAt(level - 1, row), latestNodes[level], common);
        }
        lastParting = parting;
        lastAlone = alone;
    }

    private int partingLevel(int row) {
        int level = 0;
        while (level < levels.length - 1 && valueAt(level, row) == valueAt(level, row + 1)) {
            level++;
        }
        return level;
    }

    private int valueAt(int level, int row) {
        return levels[level].valueIn(rows.column(levels[level].word())[row]);
    }
}
