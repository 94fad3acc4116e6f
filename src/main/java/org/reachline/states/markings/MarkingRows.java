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
    private final int[] levelOfBit;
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
        levelOfBit = new int[words * Long.SIZE];
        for (int level = 0; level < levels.length; level++) {
            Arrays.fill(levelOfBit, levels[level].bit(), levels[level].bit() + levels[level].width(), level);
        }
        latestNodes = new int[levels.length];
        rows = new PackedRows(fields, words, weighted, memory);
    }

    /** Makes the diagram of the rows, which have been sorted, and gives back their memory. */
    MarkingDiagram finish(int configuration, MarkingDiagram.Kind kind) {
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
        for (int word = 0; word < rows.words(); word++) {
            long differing = rows.column(word)[row] ^ rows.column(word)[row + 1];
            if (differing != 0) {
                return levelOfBit[(word + 1) * Long.SIZE - 1 - Long.numberOfLeadingZeros(differing)];
            }
        }
        return levels.length - 1;
    }

    private int valueAt(int level, int row) {
        return levels[level].valueIn(rows.column(levels[level].word())[row]);
    }
}
