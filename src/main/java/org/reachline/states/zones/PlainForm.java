package org.reachline.states.zones;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.states.zones.Waiting.Applying;

/** The {@link ZoneForm} in which each row is a row of the matrix, so that a bound never cuts a zone into several. */
final class PlainForm extends ZoneForm {
    private final ZoneStack running = new ZoneStack();
    private final Zone image = new Zone();
    private int[] startRows = {};

    @Override
    public long period() {
        return 0;
    }

    @Override
    public int sizeOf(int rows) {
        return rows;
    }

    @Override
    public int rowsOf(int size) {
        return size;
    }

    @Override
    public long bound(long[] matrix, int size, int i, int j) {
        return matrix[i * size + j];
    }

    @Override
    public void forEachBounded(Zone zone, int i, int j, long bound, Consumer<Zone> receiver) {
        if (zone.constrain(i, j, bound)) {
            receiver.accept(zone);
        }
    }

    @Override
    public void forEachWithin(Zone zone, RowBounds bounds, Consumer<Zone> receiver) {
        for (int index = 0; index < bounds.rows.length; index++) {
            if (!zone.atLeast(bounds.rows[index], bounds.lows[index])
                    || !zone.atMost(bounds.rows[index], bounds.highs[index])) {
                return;
            }
        }
        receiver.accept(zone);
    }

    @Override
    void delay(Zone moments, @Nullable Applying applying) {
        long[] cells = moments.cells;
        for (int row = moments.size; row < moments.size * moments.size; row += moments.size) {
            cells[row] += Zone.FOREVER;
            for (Applying left = applying; left != null; left = left.others()) {
                cells[row] = Math.min(
                        cells[row],
                        cells[row + left.deadline().row()] + left.deadline().value());
            }
        }
    }

    @Override
    public void forEachImage(long[] matrix, int size, RowMap map, Consumer<Zone> receiver) {
        pin(image.project(matrix, size, map.rows(), map.rows().length), map.stops(), 1, receiver);
    }

    /** Lowers each row from one on to its stop. The pieces overlap there, which makes them merge more often. */
    private void pin(Zone zone, long[] stops, int firstRow, Consumer<Zone> receiver) {
        for (int row = firstRow; row < stops.length; row++) {
            long stop = stops[row];
            if (zone.high(row) > stop) {
                if (zone.low(row) < stop) {
                    Zone below = running.at(row).load(zone);
                    below.atMost(row, stop);
                    zone.atLeast(row, stop);
                    pin(below, stops, row + 1, receiver);
                }
                zone.assign(row, stop, stop);
            }
        }
        receiver.accept(zone);
    }

    @Override
    public void loadStarts(Zone starts, Zone moments, int waitRow) {
        if (startRows.length < moments.size) {
            startRows = new int[moments.size];
        }
        startRows[0] = waitRow;
        for (int row = 1; row < moments.size - 1; row++) {
            startRows[row] = row < waitRow ? row : row + 1;
        }
        starts.project(moments, startRows, moments.size - 1);
    }

    @Override
    public void assign(Zone zone, int row, long value) {
        zone.assign(row, value, value);
    }

    @Override
    public void assignAtLeast(Zone zone, int row, long low, long high, Phase phase) {
        zone.assign(row, low, high);
    }
}
