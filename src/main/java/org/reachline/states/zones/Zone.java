package org.reachline.states.zones;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;

/**
 * The integer points that meet a bound on each difference of two <i>rows</i>. Row 0 is always 0, and each other row is a clock. The matrix of
 * bounds is always closed, so each bound is met exactly by some point, and a zone is never empty. Every row is bounded.
 *
 * <p>It is a workspace, which allocates only to grow. {@link #store} gives a lasting copy: see {@link Matrices}. One thread uses it at a time.
 */
public final class Zone {
    /** A wait that nothing ends is taken to be this long, which is beyond every timer and every time that is measured. */
    public static final long FOREVER = 1L << 40;

    /** The number of rows, with row 0. */
    int size;

    /** The bound on row i less row j lies at {@code i * size + j}. */
    long[] cells = new long[0];

    public int size() {
        return size;
    }

    /** Returns the bound on row i less row j. */
    public long at(int i, int j) {
        return cells[i * size + j];
    }

    public long low(int row) {
        return -cells[row];
    }

    public long high(int row) {
        return cells[row * size];
    }

    /** Becomes the one point at which all of so many rows are 0. */
    @CanIgnoreReturnValue
    public Zone clear(int rows) {
        resize(rows);
        Arrays.fill(cells, 0, rows * rows, 0);
        return this;
    }

    @CanIgnoreReturnValue
    public Zone load(long[] matrix, int rows) {
        resize(rows);
        System.arraycopy(matrix, 0, cells, 0, rows * rows);
        return this;
    }

    @CanIgnoreReturnValue
    public Zone load(Zone other) {
        return load(other.cells, other.size);
    }

    /** Becomes a stored zone with further rows, which are 0. */
    @CanIgnoreReturnValue
    public Zone loadWithZeros(long[] matrix, int rows, int allRows) {
        resize(allRows);
        for (int i = 0; i < allRows; i++) {
            int from = i < rows ? i * rows : 0;
            for (int j = 0; j < allRows; j++) {
                cells[i * allRows + j] = matrix[from + (j < rows ? j : 0)];
            }
        }
        return this;
    }

    /** Becomes a zone whose row i is row {@code rows[i]} of another. So a 0 there resets a clock, a row may be repeated, and those left out are forgotten. */
    @CanIgnoreReturnValue
    public Zone project(Zone other, int[] rows, int count) {
        return project(other.cells, other.size, rows, count);
    }

    @CanIgnoreReturnValue
    public Zone project(long[] matrix, int matrixRows, int[] rows, int count) {
        resize(count);
        long[] own = cells;
        for (int i = 0; i < count; i++) {
            int from = rows[i] * matrixRows;
            for (int j = 0; j < count; j++) {
                own[i * count + j] = matrix[from + rows[j]];
            }
        }
        return this;
    }

    /** Keeps the points at which row i less row j is at most a bound. Returns false, and changes nothing, if there are none. */
    @CanIgnoreReturnValue
    public boolean constrain(int i, int j, long bound) {
        long[] own = cells;
        int rows = size;
        if (bound >= own[i * rows + j]) {
            return true;
        }
        if (bound + own[j * rows + i] < 0) {
            return false;
        }
        int last = j * rows;
        for (int row = 0, end = rows * rows; row < end; row += rows) {
            long via = own[row + i] + bound;
            if (via < own[row + j]) {
                for (int column = 0; column < rows; column++) {
                    own[row + column] = Math.min(own[row + column], via + own[last + column]);
                }
            }
        }
        return true;
    }

    @CanIgnoreReturnValue
    public boolean atMost(int row, long value) {
        return constrain(row, 0, value);
    }

    @CanIgnoreReturnValue
    public boolean atLeast(int row, long value) {
        return constrain(0, row, -value);
    }

    /** Keeps the points whose first rows lie in a stored zone with so many rows. If there are none it returns false, and must be loaded anew. */
    public boolean intersect(long[] matrix, int rows) {
        for (int i = 0; i < rows; i++) {
            for (int j = 0; j < rows; j++) {
                if (!constrain(i, j, matrix[i * rows + j])) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Gives a row any value of a range, whatever the others are. */
    public void assign(int row, long low, long high) {
        for (int other = 0; other < size; other++) {
            cells[row * size + other] = high + cells[other];
            cells[other * size + row] = cells[other * size] - low;
        }
        cells[row * size + row] = 0;
    }

    /** Adds a value to a row in every point. */
    public void shift(int row, long value) {
        for (int other = 0; other < size; other++) {
            cells[row * size + other] += value;
            cells[other * size + row] -= value;
        }
    }

    /** Adds the points at which a row is lower, by up to {@link #FOREVER}. */
    public void lower(int row) {
        for (int other = 0; other < size; other++) {
            cells[other * size + row] += other == row ? 0 : FOREVER;
        }
    }

    /** Becomes the least zone that holds itself and a stored one with as many rows. */
    public void hull(long[] matrix) {
        for (int cell = 0; cell < size * size; cell++) {
            cells[cell] = Math.max(cells[cell], matrix[cell]);
        }
    }

    public boolean holds(long[] matrix) {
        return Matrices.isWithin(matrix, cells, size);
    }

    /** Returns a lasting copy. */
    public long[] store() {
        return Matrices.copyOf(cells, size);
    }

    void resize(int rows) {
        size = rows;
        if (cells.length < rows * rows) {
            cells = new long[rows * rows];
        }
    }

    @Override
    public String toString() {
        return Arrays.toString(Arrays.copyOf(cells, size * size));
    }
}
