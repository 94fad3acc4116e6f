package org.reachline.states.zones;

import java.util.ArrayList;
import java.util.List;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.states.zones.ZoneUnion.Merging;

/**
 * Finds what a union leaves of a zone, as large zones that may overlap. Disjoint pieces would have cuts that neither operand has. Those add up
 * when a pass subtracts again and again, until a set of three products has thousands. Plain zones merge
 * again by themselves, and are up to a third faster without it. One thread uses it at a time.
 */
final class ZoneRemainder {
    private final Subtraction sides;
    private final ZoneUnion left;
    private final Zone zone = new Zone();
    private final List<long[]> cut = new ArrayList<>();

    ZoneRemainder(ZoneForm form) {
        sides = new Subtraction(form.period() != 0);
        left = form.newUnion();
    }

    long comparisons() {
        return left.comparisons() + sides.comparisons;
    }

    /** Returns stored zones with the points of one that a union lacks. */
    long[][] of(long[] stored, ZoneUnion taken) {
        int rows = taken.rows();
        List<long[]> near = new ArrayList<>();
        taken.forEachNear(zone.load(stored, rows), near::add);
        long[][] pieces = {stored};
        for (long[] other : near) {
            Interruption.poll();
            left.clear(rows);
            cut.clear();
            sides.comparisons += pieces.length;
            for (long[] piece : pieces) {
                if (zone.load(piece, rows).intersect(other, rows)) {
                    cut.add(piece);
                } else {
                    left.append(piece);
                }
            }
            for (long[] piece : cut) {
                sides.forEachBeyondSide(zone.load(piece, rows), other, beyond -> left.add(beyond, Merging.INCLUSION));
            }
            pieces = left.toArray();
        }
        return pieces;
    }
}
