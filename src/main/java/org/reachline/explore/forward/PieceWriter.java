package org.reachline.explore.forward;

import java.nio.ByteBuffer;
import java.util.function.Function;
import org.reachline.explore.tables.BatchWriter;
import org.reachline.explore.tables.TableStretch;
import org.reachline.platform.store.NumberWriter;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.SetGraph;

/**
 * Writes batches of {@link TablePiece}s. It uses one buffer for all, since the garbage of a large checkpoint would cost more than the writing.
 * One thread uses it at a time.
 */
final class PieceWriter {
    private static final int MARKINGS_PER_CALL = 32;

    private final ClockSets clockSets;
    private final BatchWriter markings;
    private final int grouping;
    private final NumberWriter out;

    PieceWriter(SetGraph graph, int grouping) {
        this.grouping = grouping;
        clockSets = graph.sets().store();
        markings = BatchWriter.alone(graph);
        out = TablePiece.beginBatch(new NumberWriter(), grouping);
    }

    /** Returns the bytes of the present batch so far. */
    int length() {
        return out.length();
    }

    /** Adds a cutter's next piece, of about so many bytes or fewer. */
    void add(TableCutter cutter, int bytes, TableCutter.Listener listener) {
        cutter.writeHead(out);
        int start = out.writeWord(0).length();
        markings.beginTable(out);
        while (out.length() - start < bytes && !cutter.isDone()) {
            addSome(cutter.stretch, start + bytes, listener);
        }
        out.rewriteWord(start - Integer.BYTES, out.length() - start);
    }

    /** It returns soon, since a thread in a long loop goes on with code that the compiler has long replaced. */
    private void addSome(TableStretch stretch, int end, TableCutter.Listener listener) {
        for (int count = 0; count < MARKINGS_PER_CALL && out.length() < end && stretch.advance(clockSets); count++) {
            markings.addVisited(stretch.table.cells, stretch.slot, stretch.visited());
            listener.written(stretch.table.cells, stretch.slot, stretch.visited());
        }
    }

    /** Ends a batch, and begins the next. */
    byte[] finish() {
        return finish(_ -> out.toBytes());
    }

    /** Does the same, and returns what a function makes of the batch. */
    <T> T finish(Function<ByteBuffer, T> pack) {
        T batch = pack.apply(out.view());
        TablePiece.beginBatch(out.clear(), grouping);
        return batch;
    }
}
