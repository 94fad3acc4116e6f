package org.reachline.states.zones;

/**
 * Tells which stored zones are <em>apart</em> from one zone or point: the ranges of some difference lie more than a gap apart. With a gap of 0
 * they are then disjoint, and with 1 they do not touch either. Some disjoint zones are not apart.
 *
 * <p>It holds that one's transpose, so each test is one
 * pass over two arrays, which is three times as fast. One thread uses it at a time.
 */
final class Separation {
    private long[] transposed = {};
    private int cells;

    void aimAtZone(long[] matrix, int rows, long gap) {
        resize(rows);
        for (int i = 0; i < rows; i++) {
            for (int j = 0; j < rows; j++) {
                transposed[i * rows + j] = matrix[j * rows + i] + gap;
            }
        }
    }

    /** A zone is apart from a point just if it lacks it. */
    void aimAtPoint(long[] point, int rows) {
        resize(rows);
        for (int i = 0; i < rows; i++) {
            for (int j = 0; j < rows; j++) {
                transposed[i * rows + j] = point[j] - point[i];
            }
        }
    }

    boolean isApart(long[] matrix) {
        return Matrices.anySumIsNegative(transposed, matrix, cells);
    }

    private void resize(int rows) {
        cells = rows * rows;
        if (transposed.length < cells) {
            transposed = new long[cells];
        }
    }
}
