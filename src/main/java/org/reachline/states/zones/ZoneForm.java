package org.reachline.states.zones;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How clocks lie in the matrix of a {@link Zone}, and what bounds and time do to them there: {@link PlainForm} or {@link ProductForm}.
 *
 * <p>Its methods name clocks by their <i>rows</i>, with row 0 for the value 0. A matrix may be larger than its rows. Its first rows always lie
 * in its first part, so further ones can be added or dropped. A method may change the zone that it is given, and its receiver may change each piece.
 * One thread uses it at a time.
 */
public abstract sealed class ZoneForm permits PlainForm, ProductForm {
    /** Receives the pieces that are not wanted. */
    static final Consumer<Zone> DROP = _ -> {};

    private final ZoneStack pieces = new ZoneStack();
    private int depth;

    /** Returns the form for a scan cycle with this period, or the plain one for 0. */
    public static ZoneForm of(long period) {
        return period == 0 ? new PlainForm() : new ProductForm(period);
    }

    /** Returns the same form with workspaces of its own. */
    public final ZoneForm another() {
        return of(period());
    }

    /** Is 0 for the plain form. */
    public abstract long period();

    /** Returns the size of the matrix for so many rows. */
    public abstract int sizeOf(int rows);

    public abstract int rowsOf(int size);

    public final ZoneUnion newUnion() {
        return new ZoneUnion(period() != 0);
    }

    /** Returns the greatest value of row i less row j in a matrix. */
    public abstract long bound(long[] matrix, int size, int i, int j);

    final long bound(Zone zone, int i, int j) {
        return bound(zone.cells, zone.size, i, j);
    }

    /** Gives disjoint pieces with the points at which row i less row j is at most a bound. */
    public abstract void forEachBounded(Zone zone, int i, int j, long bound, Consumer<Zone> receiver);

    /** Does the same, and gives the other points to a second receiver. */
    final void split(Zone zone, int i, int j, long bound, Consumer<Zone> inside, Consumer<Zone> outside) {
        if (bound(zone, i, j) <= bound) {
            inside.accept(zone);
        } else if (bound + bound(zone, j, i) < 0) {
            outside.accept(zone);
        } else {
            forEachBounded(push(zone), i, j, bound, inside);
            pop();
            forEachBounded(zone, j, i, -bound - 1, outside);
        }
    }

    /** Returns a copy of a zone, which lasts until the matching {@link #pop}. */
    final Zone push(Zone zone) {
        return pieces.at(depth++).load(zone);
    }

    final void pop() {
        depth--;
    }

    /** Is false only if no point of a stored zone lies within some bounds. */
    public final boolean mayMeet(long[] stored, int size, RowBounds bounds) {
        for (int index = 0; index < bounds.rows.length; index++) {
            if (bound(stored, size, bounds.rows[index], 0) < bounds.lows[index]
                    || -bound(stored, size, 0, bounds.rows[index]) > bounds.highs[index]) {
                return false;
            }
        }
        return true;
    }

    /** Gives disjoint pieces with the points that lie within some bounds. */
    public abstract void forEachWithin(Zone zone, RowBounds bounds, Consumer<Zone> receiver);

    /** Gives disjoint pieces with the points at which some row has not passed its limit. Rows with a negative one do not count. */
    public final void forEachRunning(Zone zone, long[] limits, Consumer<Zone> receiver) {
        for (int row = 1; row < limits.length; row++) {
            if (limits[row] >= 0 && bound(zone, row, 0) <= limits[row]) {
                receiver.accept(zone);
                return;
            }
        }
        giveRunning(zone, limits, 1, receiver);
    }

    private void giveRunning(Zone zone, long[] limits, int row, Consumer<Zone> receiver) {
        if (row == limits.length) {
            return;
        }
        if (limits[row] < 0) {
            giveRunning(zone, limits, row + 1, receiver);
        } else {
            split(zone, row, 0, limits[row], receiver, passed -> giveRunning(passed, limits, row + 1, receiver));
        }
    }

    /** Lets time pass on all rows but row 0, at least until the first of some deadlines. */
    abstract void delay(Zone zone, Waiting.@Nullable Applying applying);

    /** Gives zones that make up what the points of a matrix become under a map. It does not change the matrix. */
    public abstract void forEachImage(long[] matrix, int size, RowMap map, Consumer<Zone> receiver);

    public final void forEachImage(Zone zone, RowMap map, Consumer<Zone> receiver) {
        forEachImage(zone.cells, zone.size, map, receiver);
    }

    /** Makes a zone the points at which some waits began. One row of their moments has the wait, and is left out. */
    public abstract void loadStarts(Zone starts, Zone moments, int waitRow);

    /** Gives a row one value in a zone that is a single point. {@link #forEachImage} makes a proper zone of that. */
    public abstract void assign(Zone zone, int row, long value);

    /** Gives a row every value of a range, and perhaps a few more, whatever the others are. */
    public abstract void assignAtLeast(Zone zone, int row, long low, long high, Phase phase);

    /**
     * Adds the points at which some rows are all later by the same time, or with a direction of -1 earlier. For products that is whole periods.
     * Returns false, and must be loaded anew, unless each other row has just one value.
     */
    final boolean shiftRunning(Zone zone, boolean[] running, int direction) {
        int step = period() == 0 ? 1 : 2;
        long furthest = Zone.FOREVER / Math.max(1, period());
        for (int row = 1; row < rowsOf(zone.size); row++) {
            if (!running[row] && bound(zone, row, 0) + bound(zone, 0, row) > 0) {
                return false;
            }
        }
        // The rows of the matrix that move are the multiples of the step whose clocks run.
        for (int moving = step; moving < zone.size; moving += step) {
            for (int other = 0; running[moving / step] && other < zone.size; other++) {
                if (other == 0 || other % step != 0 || !running[other / step]) {
                    zone.cells[direction > 0 ? moving * zone.size + other : other * zone.size + moving] += furthest;
                }
            }
        }
        return true;
    }
}
