package org.reachline.explore.forward;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Map;
import org.reachline.explore.tables.TableStretch;
import org.reachline.platform.store.NumberWriter;
import org.reachline.states.graph.Tally;
import org.reachline.states.symbolic.KeyTable;

/**
 * Cuts a stretch of one group's tables into {@link TablePiece}s, and leaves out the markings that have pending states. The tables keep their
 * keys meanwhile. One thread uses it at a time.
 */
final class TableCutter {
    final int group;
    final List<KeyTable> tables;
    final int shards;
    private Map<Integer, Tally> counted;
    final TableStretch stretch;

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

    /** Begins the next piece. */
    void writeHead(NumberWriter out) {
        TablePiece.writeHead(group, shards, Ints.saturatedCast(stretch.groupSize), counted, out);
        counted = Map.of();
    }
}
