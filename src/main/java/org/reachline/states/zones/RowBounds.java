package org.reachline.states.zones;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.stream.IntStream;

/** An interval for each of some rows, such as a guard. Immutable. */
public final class RowBounds {
    /** Stands for the high end of an interval that has none. */
    public static final long OPEN = Long.MAX_VALUE / 4;

    public static final RowBounds NONE = new RowBounds(new int[0], new long[0], new long[0]);

    final int[] rows;
    final long[] lows;
    final long[] highs;

    private RowBounds(int[] rows, long[] lows, long[] highs) {
        this.rows = rows;
        this.lows = lows;
        this.highs = highs;
    }

    /** Returns these bounds with a further interval for a row. That may be row 0, which is then 0 as always. */
    public RowBounds and(int row, long low, long high) {
        int known = Ints.indexOf(rows, row);
        int length = known < 0 ? rows.length + 1 : rows.length;
        int index = known < 0 ? rows.length : known;
        RowBounds more =
                new RowBounds(Arrays.copyOf(rows, length), Arrays.copyOf(lows, length), Arrays.copyOf(highs, length));
        more.rows[index] = row;
        more.lows[index] = known < 0 ? low : Math.max(low, lows[known]);
        more.highs[index] = known < 0 ? high : Math.min(high, highs[known]);
        return more;
    }

    public int count() {
        return rows.length;
    }

    /** Whether one of its intervals is empty. */
    public boolean isEmpty() {
        return IntStream.range(0, rows.length).anyMatch(index -> lows[index] > highs[index]);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RowBounds that
                && Arrays.equals(rows, that.rows)
                && Arrays.equals(lows, that.lows)
                && Arrays.equals(highs, that.highs);
    }

    @Override
    public int hashCode() {
        return (Arrays.hashCode(rows) * 31 + Arrays.hashCode(lows)) * 31 + Arrays.hashCode(highs);
    }
}
