package org.reachline.states.zones;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Stored zones. One is an array with the cells of a {@link Zone}, and then a <i>tag</i>: the hash of the cells in its high half, and a mark
 * for the accounting of memory in its low half. The cells never change, so sets and threads share stored zones.
 */
public final class Matrices {
    private Matrices() {}

    static long[] copyOf(long[] cells, int rows) {
        int count = rows * rows;
        long[] matrix = new long[count + 1];
        long hash = 0;
        for (int cell = 0; cell < count; cell++) {
            matrix[cell] = cells[cell];
            hash = Long.rotateLeft(hash, 23) + cells[cell] * 0x9E3779B97F4A7C15L;
        }
        matrix[count] = HashCommon.mix(hash) << Integer.SIZE;
        return matrix;
    }

    static int hashOf(long[] matrix) {
        return (int) (matrix[matrix.length - 1] >>> Integer.SIZE);
    }

    /** Gives a stored zone a mark, and returns its bytes unless it had that. Threads that race may each get the bytes. */
    static long mark(long[] matrix, int mark) {
        long tag = matrix[matrix.length - 1];
        if ((int) tag == mark) {
            return 0;
        }
        matrix[matrix.length - 1] = (tag & -1L << Integer.SIZE) | Integer.toUnsignedLong(mark);
        return (2L + matrix.length) * Long.BYTES;
    }

    @SuppressWarnings("ReferenceEquality") // Sets share most of their zones.
    static boolean areEqual(long[] one, long[] other) {
        return one == other
                || (hashOf(one) == hashOf(other) && Arrays.equals(one, 0, one.length - 1, other, 0, other.length - 1));
    }

    /** Whether every point of one zone lies in another. Both have so many rows. */
    public static boolean isWithin(long[] inner, long[] outer, int rows) {
        for (int cell = 1, count = rows * rows; cell < count; cell++) {
            if (inner[cell] > outer[cell]) {
                return false;
            }
        }
        return true;
    }

    /** Whether a zone lies in one of the first few of some others. The last are tried first. */
    @SuppressWarnings("ReferenceEquality") // Sets share most of their zones.
    static boolean isWithinAny(long[] inner, long[][] outers, int count, int rows) {
        for (int index = count - 1; index >= 0; index--) {
            if (outers[index] == inner || isWithin(inner, outers[index], rows)) {
                return true;
            }
        }
        return false;
    }

    /** Whether two matrices have a cell whose sum is negative. It takes no branch, so that the compiler can use vector instructions. */
    static boolean anySumIsNegative(long[] one, long[] other, int cells) {
        long signs = 0;
        for (int cell = 0; cell < cells; cell++) {
            signs |= one[cell] + other[cell];
        }
        return signs < 0;
    }
}
