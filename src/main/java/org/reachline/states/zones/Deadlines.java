package org.reachline.states.zones;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What ends a wait: it lasts until its first moment in one of some boxes. Immutable. */
public final class Deadlines {
    /** No time passes. */
    public static final Deadlines AT_ONCE = of(List.of(RowBounds.NONE));

    final Deadline[] all;

    /** Row i less row j is at most a value. */
    record Bound(int i, int j, long value) {}

    /** From the points that meet all its conditions, a wait ends when a row has reached a value. With row 0, it ends at once. */
    record Deadline(int row, long value, Bound[] conditions) {}

    private Deadlines(Deadline[] all) {
        this.all = all;
    }

    /** No box constrains row 0. */
    public static Deadlines of(List<RowBounds> boxes) {
        List<Deadline> deadlines = new ArrayList<>();
        boxes.stream().distinct().filter(box -> !box.isEmpty()).forEach(box -> add(box, deadlines));
        deadlines.sort(Comparator.comparingInt(Deadline::row).thenComparingLong(Deadline::value));
        return new Deadlines(deadlines.toArray(Deadline[]::new));
    }

    /** A wait begins well inside a box, or enters it when the last of its rows arrives and none has left. */
    private static void add(RowBounds box, List<Deadline> deadlines) {
        List<Bound> inside = new ArrayList<>();
        boolean hasInside = true;
        for (int last = 0; last < box.rows.length; last++) {
            int row = box.rows[last];
            long low = box.lows[last];
            List<Bound> arrivesLast = new ArrayList<>(List.of(new Bound(row, 0, low)));
            for (int other = 0; other < box.rows.length; other++) {
                if (other != last) {
                    arrivesLast.add(new Bound(row, box.rows[other], low - box.lows[other]));
                    arrivesLast.add(new Bound(box.rows[other], row, box.highs[other] - low));
                }
            }
            deadlines.add(new Deadline(row, low, arrivesLast.toArray(Bound[]::new)));
            inside.add(new Bound(0, row, -low - 1));
            inside.add(new Bound(row, 0, box.highs[last]));
            hasInside &= low < box.highs[last];
        }
        if (hasInside) {
            deadlines.add(new Deadline(0, 0, inside.toArray(Bound[]::new)));
        }
    }
}
