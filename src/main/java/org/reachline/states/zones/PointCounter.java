package org.reachline.states.zones;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;

/** Counts the integer points of a zone exactly, at a cost that does not depend on its bounds. One thread uses it at a time. */
public final class PointCounter {
    private final long mostRememberedCells;
    private final PowerSums sums = new PowerSums();
    private final EliminationOrder order = new EliminationOrder();
    private final Zone part = new Zone();

    /** The counts of connected zones whose rows all begin at 0. */
    private final Map<Shape, BigInteger> remembered = new HashMap<>();

    private long rememberedCells;
    private int[] free = {};
    private int[] connected = {};

    private record Shape(long[] matrix) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Shape that
                    && matrix.length == that.matrix.length
                    && Matrices.areEqual(matrix, that.matrix);
        }

        @Override
        public int hashCode() {
            return Matrices.hashOf(matrix);
        }
    }

    /** It remembers earlier counts in about so many bytes. */
    public PointCounter(long memoBytes) {
        mostRememberedCells = memoBytes / (2 * Long.BYTES);
    }

    /** Returns a measure of its work so far. */
    public long work() {
        return sums.work();
    }

    public BigInteger count(Zone zone) {
        BigInteger product = BigInteger.ONE;
        for (int left = findFreeRows(zone); left > 1; ) {
            connected[1] = free[--left];
            int size = 2;
            for (int next = 1; next < size; next++) {
                for (int index = left - 1; index > 0; index--) {
                    if (areRelated(zone, connected[next], free[index])) {
                        connected[size++] = free[index];
                        free[index] = free[--left];
                    }
                }
            }
            product = product.multiply(
                    size == 2
                            ? BigInteger.valueOf(zone.high(connected[1]) - zone.low(connected[1]) + 1)
                            : countConnected(zone, size));
        }
        return product;
    }

    /** Lists one of each class of rows that keep fixed distances, row 0 first, and returns how many there are. */
    private int findFreeRows(Zone zone) {
        if (free.length < zone.size) {
            free = new int[zone.size];
            connected = new int[zone.size];
        }
        int count = 0;
        for (int row = 0; row < zone.size; row++) {
            boolean follows = false;
            for (int index = 0; index < count; index++) {
                follows |= zone.at(row, free[index]) + zone.at(free[index], row) == 0;
            }
            free[count] = row;
            count += follows ? 0 : 1;
        }
        return count;
    }

    /** Whether more than their own ranges bounds the difference of two rows. */
    private static boolean areRelated(Zone zone, int one, int other) {
        return zone.at(one, other) < zone.high(one) - zone.low(other)
                || zone.at(other, one) < zone.high(other) - zone.low(one);
    }

    private BigInteger countConnected(Zone zone, int size) {
        part.resize(size);
        for (int i = 0; i < size; i++) {
            for (int j = 0; j < size; j++) {
                part.cells[i * size + j] =
                        zone.at(connected[i], connected[j]) - zone.low(connected[i]) + zone.low(connected[j]);
            }
        }
        if (rememberedCells > mostRememberedCells) {
            remembered.clear();
            rememberedCells = 0;
        }
        return remembered.computeIfAbsent(new Shape(part.store()), shape -> {
            rememberedCells += shape.matrix().length;
            return sums.count(order.arrange(part));
        });
    }
}
