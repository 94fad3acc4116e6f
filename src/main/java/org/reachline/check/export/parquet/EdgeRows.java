package org.reachline.check.export.parquet;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.reachline.states.numbered.EdgeAction;

/**
 * Writes edges into a file. Within a row group they are sorted by their steps: the edges of one step have rising sources, and mostly
 * rising targets, which take a few bits each. One thread uses it.
 */
final class EdgeRows {
    private static final MessageType SCHEMA = MessageTypeParser.parseMessageType(
            "message edges { required int64 source; required int64 target; required int64 wait; required int64 step; }");
    private static final int MOST_ROWS = 1 << 17;

    private final ParquetFile file;
    private final List<ColumnDescriptor> columns = SCHEMA.getColumns();
    private final RunColumn waits = new RunColumn(columns.get(2), null);
    private final RunColumn steps = new RunColumn(columns.get(3), null);
    private final Long2IntOpenHashMap indexes = new Long2IntOpenHashMap();
    private final List<EdgeAction> actions = new ArrayList<>();

    // These are by rows, in the order of their coming.
    private long[] sources = {};
    private long[] targets = {};
    private long[] waited = {};
    private int[] taken = {};
    private int rows;
    private long written;

    EdgeRows(String graph, OutputStream output) throws IOException {
        file = new ParquetFile(SCHEMA, graph, output);
        indexes.defaultReturnValue(-1);
    }

    void add(long source, long wait, EdgeAction action, long target) {
        if (rows == taken.length) {
            int capacity = Math.max(Byte.MAX_VALUE + 1, 4 * rows);
            sources = Arrays.copyOf(sources, capacity);
            targets = Arrays.copyOf(targets, capacity);
            waited = Arrays.copyOf(waited, capacity);
            taken = Arrays.copyOf(taken, capacity);
        }
        sources[rows] = source;
        targets[rows] = target;
        waited[rows] = wait;
        taken[rows] = indexOf(action);
        if (++rows == MOST_ROWS) {
            writeRowGroup();
        }
    }

    long count() {
        return written + rows;
    }

    /** Returns each action that an edge has. */
    List<EdgeAction> actions() {
        return actions;
    }

    void finish() throws IOException {
        if (rows > 0) {
            writeRowGroup();
        }
        file.finish();
    }

    private int indexOf(EdgeAction action) {
        int index = indexes.get(action.id());
        if (index < 0) {
            index = actions.size();
            indexes.put(action.id(), index);
            actions.add(action);
        } else if (actions.get(index) != action) {
            StepRows.requireSame(actions.set(index, action), action);
        }
        return index;
    }

    private void writeRowGroup() {
        int[] order = orderBySteps();
        file.writeRowGroup(rows, store -> {
            IdColumn.write(columns.get(0), rows, row -> sources[order[row]], store);
            IdColumn.write(columns.get(1), rows, row -> targets[order[row]], store);
            for (int row = 0; row < rows; row++) {
                waits.set(row, waited[order[row]]);
                steps.set(row, actions.get(taken[order[row]]).id());
            }
            waits.write(rows, store);
            steps.write(rows, store);
        });
        written += rows;
        rows = 0;
    }

    private int[] orderBySteps() {
        int[] next = new int[actions.size() + 1];
        for (int row = 0; row < rows; row++) {
            next[taken[row] + 1]++;
        }
        for (int index = 1; index < next.length; index++) {
            next[index] += next[index - 1];
        }
        int[] order = new int[rows];
        for (int row = 0; row < rows; row++) {
            order[next[taken[row]]++] = row;
        }
        return order;
    }
}
