package org.reachline.check.export.parquet;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;

/** Writes states with consecutive ids into a file. One thread uses it. */
final class StateRows {
    private static final int MOST_ROWS = 1 << 19;

    /** Limits a row group's memory, however many columns change with each state. */
    private static final int MOST_RUNS = 1 << 20;

    private final StateColumns layout;
    private final ParquetFile file;
    private final ColumnDescriptor ids;

    /** By their indexes. That of the ids is not used. */
    private final RunColumn[] columns;

    private final IntArrayList clockedPlaces = new IntArrayList();
    private int configuration = -1;
    private long firstId;
    private int rows;
    private int runs;

    StateRows(StateColumns layout, String graph, OutputStream output) throws IOException {
        this.layout = layout;
        file = new ParquetFile(layout.schema, graph, output);
        List<ColumnDescriptor> all = layout.schema.getColumns();
        ids = all.get(StateColumns.ID);
        columns = all.stream().map(column -> new RunColumn(column, null)).toArray(RunColumn[]::new);
        columns[StateColumns.CONFIGURATION] = new RunColumn(
                all.get(StateColumns.CONFIGURATION),
                index -> layout.model.configurations().get((int) index).name());
    }

    /** Sets the marking of the next states. */
    void beginMarking(int next, int[] tokens) {
        if (next != configuration) {
            configuration = next;
            for (int column = StateColumns.FIRST_OF_PLACES; column < columns.length; column++) {
                set(column, 0);
            }
            set(StateColumns.CONFIGURATION, next);
        }
        int[] tokenColumns = layout.tokenColumns[configuration];
        int[] clockColumns = layout.clockColumns[configuration];
        clockedPlaces.clear();
        for (int place = 0; place < tokens.length; place++) {
            set(tokenColumns[place], tokens[place]);
            if (clockColumns[place] != StateColumns.NONE) {
                if (tokens[place] > 0) {
                    clockedPlaces.add(place);
                } else {
                    set(clockColumns[place], 0);
                }
            }
        }
    }

    void add(long id, long[] clocks) {
        if (rows == 0) {
            firstId = id;
        }
        int[] clockColumns = layout.clockColumns[configuration];
        for (int index = 0; index < clockedPlaces.size(); index++) {
            int place = clockedPlaces.getInt(index);
            set(clockColumns[place], clocks[place]);
        }
        if (++rows == MOST_ROWS || runs >= MOST_RUNS) {
            writeRowGroup();
        }
    }

    void finish() throws IOException {
        if (rows > 0) {
            writeRowGroup();
        }
        file.finish();
    }

    private void set(int column, long value) {
        runs += columns[column].set(rows, value);
    }

    private void writeRowGroup() {
        file.writeRowGroup(rows, store -> {
            IdColumn values = new IdColumn(ids);
            for (int row = 0; row < rows; row++) {
                values.add(firstId + row);
            }
            values.write(rows, store);
            for (int column = StateColumns.CONFIGURATION; column < columns.length; column++) {
                columns[column].write(rows, store);
            }
        });
        rows = 0;
        runs = 0;
    }
}
