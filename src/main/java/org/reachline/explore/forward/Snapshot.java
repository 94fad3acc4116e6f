package org.reachline.explore.forward;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.tables.BatchWriter;
import org.reachline.explore.tables.StoreCursor;
import org.reachline.states.symbolic.SetGraph;

/**
 * The batches of a {@link org.reachline.explore.shard.Shards#snapshot}: first those of the tables, and then those of the markings with pending
 * states. Each thread of the owner's crew writes and packs one at a time. Used by the owner's thread.
 */
final class Snapshot<T> extends AbstractIterator<T> {
    private final Deque<TableCutter> tables;
    private final Deque<StoreCursor> pending;
    private final List<SetGraph> graphs;
    private final int grouping;
    private final Function<byte[], T> pack;
    private final int batchBytes;
    private final int pieceBytes;
    private final Queue<T> written = new ConcurrentLinkedQueue<>();

    /** There is a graph for each thread. The cursors are at their first markings. */
    Snapshot(
            List<TableCutter> tables,
            List<StoreCursor> pending,
            List<SetGraph> graphs,
            int grouping,
            Function<byte[], T> pack,
            int batchBytes,
            int pieceBytes) {
        this.tables = new ConcurrentLinkedDeque<>(tables);
        this.pending = new ConcurrentLinkedDeque<>(pending);
        this.graphs = graphs;
        this.grouping = grouping;
        this.pack = pack;
        this.batchBytes = batchBytes;
        this.pieceBytes = pieceBytes;
    }

    @Override
    protected @Nullable T computeNext() {
        while (written.isEmpty() && !(tables.isEmpty() && pending.isEmpty())) {
            graphs.getFirst().sets().crew().run(member -> writeOne(graphs.get(member)));
        }
        return written.isEmpty() ? endOfData() : written.remove();
    }

    private void writeOne(SetGraph graph) {
        List<TablePiece> pieces = cutSome(graph);
        StoreCursor cursor = pieces.isEmpty() ? pending.poll() : null;
        if (!pieces.isEmpty()) {
            written.add(pack.apply(TablePiece.toBatch(pieces, grouping)));
        } else if (cursor != null) {
            written.add(pack.apply(writeSome(graph, cursor)));
        }
    }

    /** Small tables share a batch, since each batch becomes a file. */
    private List<TablePiece> cutSome(SetGraph graph) {
        List<TablePiece> pieces = new ArrayList<>();
        TableCutter cutter;
        for (int bytes = batchBytes; bytes > 0 && (cutter = tables.poll()) != null; ) {
            pieces.add(cutter.next(BatchWriter.alone(graph), pieceBytes, (_, _, _) -> {}));
            bytes -= pieces.getLast().markings().length;
            if (!cutter.isDone()) {
                tables.push(cutter);
            }
        }
        return pieces;
    }

    /** Writes the cursor's present marking, and some that follow. */
    private byte[] writeSome(SetGraph graph, StoreCursor cursor) {
        BatchWriter batch = BatchWriter.alone(graph);
        boolean more;
        do {
            batch.add(cursor.markings, cursor.at, cursor.visited, cursor.pending);
            more = cursor.advance();
        } while (more && batch.length() < batchBytes);
        if (more) {
            pending.push(cursor);
        }
        return batch.finish();
    }
}
