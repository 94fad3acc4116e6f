package org.reachline.explore.forward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.Map;
import org.reachline.explore.tables.BatchWriter;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.states.graph.Tally;
import org.reachline.states.symbolic.KeyTable;

/**
 * Cuts one group's table into {@link TablePiece}s, and leaves out the markings that have pending states. The table keeps its
 * keys meanwhile. One thread uses it at a time.
 */
final class TableCutter {
    final int group;
    final KeyTable table;
    private final int shards;
    private Map<Integer, Tally> counted;
    private int slot;

    /** Is told of each marking that is written. Its words begin at {@code at}. */
    @FunctionalInterface
    interface Listener {
        void written(int[] markings, int at, int visited);
    }

    /** See {@link TablePiece} for the arguments. */
    TableCutter(int group, KeyTable table, int shards, Map<Integer, Tally> counted) {
        this.group = group;
        this.table = table;
        this.shards = shards;
        this.counted = counted;
    }

    /** Whether the pieces so far have the whole table. */
    boolean isDone() {
        return slot >= table.cells.length;
    }

    /** Returns the next piece, of about so many bytes or fewer. The writer is new, and stands alone. */
    TablePiece next(BatchWriter writer, int bytes, Listener listener) {
        for (slot = table.nextFrom(slot); !isDone() && writer.length() < bytes; slot = table.after(slot)) {
            int visited = table.value(slot);
            if ((visited & MarkingStore.QUEUED) == 0) {
                writer.add(table.cells, slot, visited, EMPTY);
                listener.written(table.cells, slot, visited);
            }
        }
        TablePiece piece = new TablePiece(group, shards, table.size(), counted, writer.finish());
        counted = Map.of();
        return piece;
    }
}
