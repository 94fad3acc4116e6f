package org.reachline.check.export.parquet;

import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.jspecify.annotations.Nullable;
import org.reachline.states.numbered.NumberedStates;

/** Writes states with consecutive ids into a file. One thread uses it. */
final class StateRows {
    private static final int MOST_ROWS = 1 << 19;

    /** Limits a row group's memory, however many columns change with each state. */
    private static final int MOST_RUNS = 1 << 20;

    private final StateColumns layout;
    private final ParquetFile file;
    private final IdColumn ids;

    /** By their indexes. That of the ids is not used. */
    private final RunColumn[] columns;

    private @Nullable NumberedStates lastBlock;
    private long firstId;
    private int rows;
    private int runs;

    StateRows(StateColumns layout, String graph, OutputStream output) throws IOException {
        this.layout = layout;
        file = new ParquetFile(layout.schema, graph, output);
        List<ColumnDescriptor> all = layout.schema.getColumns();
        ids = new IdColumn(all.get(StateColumns.ID));
        columns = all.stream().map(column -> new RunColumn(column, null)).toArray(RunColumn[]::new);
        columns[StateColumns.CONFIGURATION] = new RunColumn(
                all.get(StateColumns.CONFIGURATION),
                index -> layout.model.configurations().get((int) index).name());
    }

    void add(NumberedStates states) {
        if (states != lastBlock) {
            lastBlock = states;
            for (int column = StateColumns.FIRST_OF_PLACES; column < columns.length; column++) {
                set(column, 0);
            }
            set(StateColumns.CONFIGURATION, states.configuration());
        }
        int[] tokenColumns = layout.tokenColumns[states.configuration()];
        int[] clockColumns = layout.clockColumns[states.configuration()];
        IntList changed = states.changedPlaces();
        for (int index = 0; index < changed.size(); index++) {
            int place = changed.getInt(index);
            if (tokenColumns[place] != StateColumns.NONE) {
                set(tokenColumns[place], states.tokens(place));
            }
            if (clockColumns[place] != StateColumns.NONE && states.tokens(place) == 0) {
                set(clockColumns[place], 0);
            }
        }
        IntList clocked = states.clockedPlaces();
        for (int index = 0; index < clocked.size(); index++) {
            int place = clocked.getInt(index);
            runs += columns[clockColumns[place]].setAll(rows, states.clocks(place), states.size());
        }
        if (rows == 0) {
            firstId = states.firstId();
        }
        rows += states.size();
        if (rows >= MOST_ROWS || runs >= MOST_RUNS) {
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
            for (int row = 0; row < rows; row++) {
                ids.add(firstId + row);
            }
            ids.write(rows, store);
            for (int column = StateColumns.CONFIGURATION; column < columns.length; column++) {
                columns[column].write(rows, store);
            }
        });
        rows = 0;
        runs = 0;
    }
}
