package org.reachline.explore.forward;

import com.google.common.collect.AbstractIterator;
import java.nio.ByteBuffer;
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
 * The batches of a {@link org.reachline.explore.shard.ShardSnapshots#snapshot}: first those of the tables, and then those of the markings with pending
 * states. Each thread of the owner's crew writes and packs one at a time. Used by the owner's thread.
 */
final class Snapshot<T> extends AbstractIterator<T> {
    /** No piece begins in the last of so many parts, since each piece spells its sets out again. */
    private static final int PARTS_OF_BATCH = 3;

    private final Deque<TableCutter> tables;
    private final Deque<StoreCursor> pending;
    private final List<SetGraph> graphs;
    private final List<PieceWriter> writers;
    private final Function<ByteBuffer, T> pack;
    private final int batchBytes;
    private final int pieceBytes;
    private final Queue<T> written = new ConcurrentLinkedQueue<>();

    /** There is a graph for each thread. The cursors are at their first markings. */
    Snapshot(
            List<TableCutter> tables,
            List<StoreCursor> pending,
            List<SetGraph> graphs,
            int grouping,
            Function<ByteBuffer, T> pack,
            int batchBytes,
            int pieceBytes) {
        this.tables = new ConcurrentLinkedDeque<>(tables);
        this.pending = new ConcurrentLinkedDeque<>(pending);
        this.graphs = graphs;
        writers = graphs.stream().map(graph -> new PieceWriter(graph, grouping)).toList();
        this.pack = pack;
        this.batchBytes = batchBytes;
        this.pieceBytes = pieceBytes;
    }

    @Override
    protected @Nullable T computeNext() {
        while (written.isEmpty() && !(tables.isEmpty() && pending.isEmpty())) {
            graphs.getFirst().sets().crew().run(this::writeOne);
        }
        return written.isEmpty() ? endOfData() : written.remove();
    }

    private void writeOne(int member) {
        PieceWriter writer = writers.get(member);
        StoreCursor cursor;
        if (cutSome(writer)) {
            written.add(writer.finish(pack));
        } else if ((cursor = pending.poll()) != null) {
            written.add(pack.apply(ByteBuffer.wrap(writeSome(graphs.get(member), cursor))));
        }
    }

    /** Small tables share a batch, since each batch becomes a file. Batches of one size take the threads equally long. Tells if any table was left. */
    private boolean cutSome(PieceWriter writer) {
        int start = writer.length();
        TableCutter cutter;
        for (int left = pieceBytes; left > pieceBytes / PARTS_OF_BATCH && (cutter = tables.poll()) != null; ) {
            writer.add(cutter, left, (_, _, _) -> {});
            left = pieceBytes - (writer.length() - start);
            if (!cutter.isDone()) {
                tables.push(cutter);
            }
        }
        return writer.length() > start;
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
