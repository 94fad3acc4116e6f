package org.reachline.check.export.parquet;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.reachline.states.numbered.EdgeAction;
import org.reachline.states.numbered.NumberedEdges;

/**
 * Writes edges into a file. Within a row group they are sorted by their steps: the edges of one step have rising sources, and mostly
 * rising targets, which take a few bits each. One thread uses it.
 */
final class EdgeRows {
    private static final MessageType SCHEMA = MessageTypeParser.parseMessageType(
            "message edges { required int64 source; required int64 target; required int64 wait; required int64 step; }");
    private static final int MOST_ROWS = 1 << 17;

    /** Buckets keep their room up to this sum. Other steps may be common in each group. */
    private static final int MOST_KEPT_WORDS = 4 * Bucket.WORDS_PER_EDGE * MOST_ROWS;

    private static final int MOST_KEPT_BUCKETS = MOST_ROWS / 4;

    /** They take 12 MB. */
    private static final int MOST_REMEMBERED_ACTIONS = 3 << 18;

    private final ParquetFile file;
    private final List<ColumnDescriptor> columns = SCHEMA.getColumns();
    private final IdColumn sources = new IdColumn(columns.get(0));
    private final IdColumn targets = new IdColumn(columns.get(1));
    private final RunColumn waits = new RunColumn(columns.get(2), null);
    private final RunColumn steps = new RunColumn(columns.get(3), null);
    private final Long2IntOpenHashMap indexes = new Long2IntOpenHashMap();
    private final Consumer<EdgeAction> newActions;

    /** The hash of the label of each action that has been passed on, by its id. */
    private final Long2IntOpenHashMap passedOn = new Long2IntOpenHashMap();

    /** By the actions' indexes. */
    private final List<Bucket> buckets = new ArrayList<>();

    private int rows;
    private long written;

    /** The row group's edges with one step: the source, the target and the wait of each. */
    private static final class Bucket {
        static final int WORDS_PER_EDGE = 3;

        final long id;
        final int labelHash;
        long[] words = {};
        int length;

        Bucket(EdgeAction action) {
            id = action.id();
            labelHash = action.label().hashCode();
        }
    }

    /** It passes each action on at least once, and keeps none. */
    EdgeRows(String graph, OutputStream output, Consumer<EdgeAction> newActions) throws IOException {
        this.newActions = newActions;
        file = new ParquetFile(SCHEMA, graph, output);
        indexes.defaultReturnValue(-1);
    }

    void add(EdgeAction action, NumberedEdges edges) {
        Bucket bucket = bucketOf(action);
        int at = bucket.length;
        bucket.length += Bucket.WORDS_PER_EDGE * edges.size();
        if (bucket.length > bucket.words.length) {
            bucket.words = Arrays.copyOf(bucket.words, bucket.length + bucket.length / 2);
        }
        long[] words = bucket.words;
        for (int edge = 0; edge < edges.size(); edge++) {
            words[at++] = edges.source(edge);
            words[at++] = edges.target(edge);
            words[at++] = edges.waitBefore(edge);
        }
        rows += edges.size();
        if (rows >= MOST_ROWS) {
            writeRowGroup();
        }
    }

    long count() {
        return written + rows;
    }

    void finish() throws IOException {
        if (rows > 0) {
            writeRowGroup();
        }
        file.finish();
    }

    private Bucket bucketOf(EdgeAction action) {
        int index = indexes.get(action.id());
        if (index < 0) {
            index = buckets.size();
            indexes.put(action.id(), index);
            buckets.add(new Bucket(action));
            passOn(action);
        }
        Bucket bucket = buckets.get(index);
        StepRows.requireOwnNumber(bucket.labelHash == action.label().hashCode(), action);
        return bucket;
    }

    private void passOn(EdgeAction action) {
        int labelHash = action.label().hashCode();
        if (passedOn.getOrDefault(action.id(), ~labelHash) != labelHash) {
            newActions.accept(action);
            if (passedOn.size() < MOST_REMEMBERED_ACTIONS) {
                passedOn.put(action.id(), labelHash);
            }
        }
    }

    private void writeRowGroup() {
        long capacity = 0;
        for (int index = 0, row = 0; index < buckets.size(); index++) {
            Bucket bucket = buckets.get(index);
            steps.set(row, bucket.id);
            for (int at = 0; at < bucket.length; at += Bucket.WORDS_PER_EDGE) {
                sources.add(bucket.words[at]);
                targets.add(bucket.words[at + 1]);
                waits.set(row++, bucket.words[at + 2]);
            }
            capacity += bucket.words.length;
            bucket.length = 0;
        }
        if (buckets.size() > MOST_KEPT_BUCKETS) {
            buckets.clear();
            indexes.clear();
        } else if (capacity > MOST_KEPT_WORDS) {
            buckets.forEach(bucket -> bucket.words = new long[0]);
        }
        file.writeRowGroup(rows, store -> {
            sources.write(rows, store);
            targets.write(rows, store);
            waits.write(rows, store);
            steps.write(rows, store);
        });
        written += rows;
        rows = 0;
    }
}
