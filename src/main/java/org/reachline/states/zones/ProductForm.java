package org.reachline.states.zones;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.states.zones.Waiting.Applying;

/**
 * The {@link ZoneForm} beside a scan cycle with an exact period. There a clock that began at a scan is always a whole number of periods ahead
 * of the scan's own, so a plain zone could hold only one such number.
 *
 * <p>Each row is therefore written as {@code period * turns + rest}, and a zone is the <i>product</i> of a zone of the turns and a zone of the
 * rests. Both lie in one matrix, in which no bound joins a turn and a rest. A short wait changes only the rests, and a scan adds 1 to all turns.
 *
 * <p>In a set, each rest is at least the {@link Phase} and less than a period beyond it, and the phase's own row has no turns. So each state is
 * just one point of the matrix, and unions, differences and counts are those of plain zones. Moments and waits need not be in that range.
 */
final class ProductForm extends ZoneForm {
    private final long period;
    private final MappedRows mapped;
    private final Zone source = new Zone();
    private final Zone image = new Zone();
    private int[] startRows = {};

    ProductForm(long period) {
        this.period = period;
        mapped = new MappedRows(this);
    }

    /** Returns the row of the matrix that has a row's rest. */
    static int restOf(int row) {
        return Math.max(0, 2 * row - 1);
    }

    static int turnsOf(int row) {
        return 2 * row;
    }

    /** Whether two rows of a matrix are both rests or both turns. Row 0 is either. */
    static boolean areOfOneZone(int i, int j) {
        return i == 0 || j == 0 || ((i ^ j) & 1) == 0;
    }

    /** Takes every bound between a rest and some turns from their own ranges, which makes a zone the least product that holds it. */
    static void separate(Zone zone) {
        long[] cells = zone.cells;
        int size = zone.size;
        for (int rest = 1; rest < size; rest += 2) {
            for (int turns = 2; turns < size; turns += 2) {
                cells[rest * size + turns] = cells[rest * size] + cells[turns];
                cells[turns * size + rest] = cells[turns * size] + cells[rest];
            }
        }
    }

    @Override
    public long period() {
        return period;
    }

    @Override
    public int sizeOf(int rows) {
        return 2 * rows - 1;
    }

    @Override
    public int rowsOf(int size) {
        return (size + 1) / 2;
    }

    @Override
    public long bound(long[] matrix, int size, int i, int j) {
        return period * matrix[turnsOf(i) * size + turnsOf(j)] + matrix[restOf(i) * size + restOf(j)];
    }

    /** Up to some difference of the turns, all rests meet the bound. Each of the next few differences gives a piece of its own. */
    @Override
    public void forEachBounded(Zone zone, int i, int j, long bound, Consumer<Zone> receiver) {
        if (bound(zone, i, j) <= bound) {
            receiver.accept(zone);
            return;
        }
        long sure = Math.floorDiv(bound - zone.at(restOf(i), restOf(j)), period);
        long last =
                Math.min(zone.at(turnsOf(i), turnsOf(j)), Math.floorDiv(bound + zone.at(restOf(j), restOf(i)), period));
        for (long turns = Math.max(sure + 1, -zone.at(turnsOf(j), turnsOf(i))); turns <= last; turns++) {
            Zone piece = push(zone);
            piece.constrain(turnsOf(i), turnsOf(j), turns);
            piece.constrain(turnsOf(j), turnsOf(i), -turns);
            piece.constrain(restOf(i), restOf(j), bound - period * turns);
            receiver.accept(piece);
            pop();
        }
        if (zone.constrain(turnsOf(i), turnsOf(j), sure)) {
            receiver.accept(zone);
        }
    }

    @Override
    public void forEachWithin(Zone zone, RowBounds bounds, Consumer<Zone> receiver) {
        giveWithin(zone, bounds, 0, receiver);
    }

    private void giveWithin(Zone zone, RowBounds bounds, int index, Consumer<Zone> receiver) {
        if (index == bounds.rows.length) {
            receiver.accept(zone);
            return;
        }
        int row = bounds.rows[index];
        forEachBounded(
                zone,
                0,
                row,
                -bounds.lows[index],
                late -> forEachBounded(
                        late, row, 0, bounds.highs[index], within -> giveWithin(within, bounds, index + 1, receiver)));
    }

    /** A wait that a deadline keeps within one period is all rest. Any other is some turns and a rest below the period. */
    @Override
    void delay(Zone moments, @Nullable Applying applying) {
        long longest = Zone.FOREVER;
        for (Applying left = applying; left != null; left = left.others()) {
            longest = Math.min(
                    longest,
                    left.deadline().value() + bound(moments, 0, left.deadline().row()));
        }
        int size = moments.size;
        for (int rest = 1; rest < size; rest += 2) {
            moments.cells[rest * size] += longest <= period ? longest : period - 1;
            moments.cells[(rest + 1) * size] += longest <= period ? 0 : longest / period;
        }
        separate(moments);
        for (Applying left = applying; left != null && longest <= period; left = left.others()) {
            // The scan's own deadline cuts nothing in two, and leaves fewer pieces to the others if it comes first.
            int row = left.deadline().row();
            if (moments.low(turnsOf(row)) == moments.high(turnsOf(row))) {
                moments.atMost(restOf(row), left.deadline().value() - period * moments.low(turnsOf(row)));
            }
        }
    }

    @Override
    public void forEachImage(long[] matrix, int size, RowMap map, Consumer<Zone> receiver) {
        mapped.forEachPiece(source.load(matrix, size), map, piece -> receiver.accept(mapped.load(image, piece)));
    }

    @Override
    public void loadStarts(Zone starts, Zone moments, int waitRow) {
        int size = moments.size - 2;
        if (startRows.length < size) {
            startRows = new int[size];
        }
        startRows[0] = restOf(waitRow);
        for (int row = 1; row < size; row++) {
            startRows[row] = row < restOf(waitRow) ? row : row + 2;
        }
        starts.project(moments, startRows, size);
        for (int turns = 2; turns < size; turns += 2) {
            starts.cells[turns * size] = moments.at(startRows[turns], turnsOf(waitRow));
            starts.cells[turns] = moments.at(turnsOf(waitRow), startRows[turns]);
        }
        separate(starts);
    }

    @Override
    public void assign(Zone zone, int row, long value) {
        zone.assign(restOf(row), value, value);
    }

    @Override
    public void assignAtLeast(Zone zone, int row, long low, long high, Phase phase) {
        int anchor = restOf(phase.row());
        long leastRest = zone.low(anchor) + phase.offset();
        long mostRest = zone.high(anchor) + phase.offset() + period - 1;
        zone.assign(restOf(row), leastRest, mostRest);
        zone.constrain(anchor, restOf(row), -phase.offset());
        zone.constrain(restOf(row), anchor, phase.offset() + period - 1);
        zone.assign(turnsOf(row), Math.floorDiv(low - mostRest, period), Math.ceilDiv(high - leastRest, period));
    }
}
