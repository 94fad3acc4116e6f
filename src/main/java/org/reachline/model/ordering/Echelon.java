package org.reachline.model.ordering;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A matrix in echelon form modulo a prime, kept so while neighbouring columns change places. The pivots among the
 * first columns give the rank of those columns. Columns keep their numbers. Not thread-safe.
 */
final class Echelon {
    private static final int PRIME = 32_749;

    /** For each column, the row that is zero in all columns before it and not in it. */
    private final int[] @Nullable [] pivots;

    private long work;

    /** Takes the columns from first to last. Rows that come after the work is spent are left out. */
    Echelon(List<SparseRow> rows, int[] order, long maxWork) {
        pivots = new int[order.length][];
        for (SparseRow sparse : rows) {
            if (work > maxWork) {
                break;
            }
            work += order.length / 8;
            int[] row = new int[order.length];
            for (int entry = 0; entry < sparse.columns().length; entry++) {
                row[sparse.columns()[entry]] = Math.floorMod(sparse.values()[entry], PRIME);
            }
            for (int column : order) {
                if (row[column] != 0 && !eliminate(row, column)) {
                    pivots[column] = row;
                    break;
                }
            }
        }
    }

    int pivotsAmong(int[] columns) {
        int count = 0;
        for (int column : columns) {
            count += pivots[column] == null ? 0 : 1;
        }
        return count;
    }

    /** Puts a column before the one that it directly followed. */
    void exchange(int earlier, int later) {
        work++;
        int[] row = pivots[earlier];
        if (row != null && row[later] != 0 && !eliminate(row, later)) {
            pivots[later] = row;
            pivots[earlier] = null;
        }
    }

    long work() {
        return work;
    }

    /** Makes a row zero in a column, if that has a pivot. */
    private boolean eliminate(int[] row, int column) {
        int[] pivot = pivots[column];
        if (pivot == null) {
            return false;
        }
        int ofRow = pivot[column];
        int ofPivot = PRIME - row[column];
        for (int other = 0; other < row.length; other++) {
            row[other] = (row[other] * ofRow + pivot[other] * ofPivot) % PRIME;
        }
        work += row.length / 2;
        return true;
    }
}
