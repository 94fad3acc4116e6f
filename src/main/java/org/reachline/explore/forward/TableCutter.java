package org.reachline.explore.forward;

import static org.reachline.states.clocks.Sets.EMPTY;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Map;
import org.reachline.explore.tables.BatchWriter;
import org.reachline.explore.tables.TableStretch;
import org.reachline.states.graph.Tally;
import org.reachline.states.symbolic.KeyTable;

/**
 * Cuts a stretch of one group's tables into {@link TablePiece}s, and leaves out the markings that have pending states. The tables keep their
 * keys meanwhile. One thread uses it at a time.
 */
final class TableCutter {
    final int group;
    final List<KeyTable> tables;
    private final int shards;
    private Map<Integer, Tally> counted;
    private final TableStretch stretch;

    /** Is told of each marking that is written. Its words begin at {@code at}. */
    @FunctionalInterface
    interface Listener {
        void written(int[] markings, int at, int visited);
    }

    /** See {@link TablePiece} for the arguments. */
    TableCutter(TableStretch stretch, int shards, Map<Integer, Tally> counted) {
        this.stretch = stretch;
        group = stretch.group;
        tables = stretch.tables;
        this.shards = shards;
        this.counted = stretch.isFirst ? counted : Map.of();
    }

    /** Whether the pieces so far have the whole stretch. */
    boolean isDone() {
        return stretch.isDone();
    }

    /** Returns the next piece, of about so many bytes or fewer. The writer is new, and stands alone. */
    TablePiece next(BatchWriter writer, int bytes, Listener listener) {
        while (writer.length() < bytes && stretch.advance()) {
            writer.add(stretch.table.cells, stretch.slot, stretch.visited(), EMPTY);
            listener.written(stretch.table.cells, stretch.slot, stretch.visited());
        }
        TablePiece piece =
                new TablePiece(group, shards, Ints.saturatedCast(stretch.groupSize), counted, writer.finish());
        counted = Map.of();
        return piece;
    }
}
