package org.reachline.states.zones;

import java.util.Arrays;

/**
 * Prepares a zone for {@link PowerSums}, whose terms multiply with the bounds that bind each row. A bound <i>binds</i> unless it follows from two
 * others. Rows with few such bounds are put last, and so are summed first. One thread uses it at a time.
 */
final class EliminationOrder {
    private final Zone arranged = new Zone();
    private int[] rows = {};

    /** Returns a zone with its rows reordered, which lasts until the next call. No two of them keep a fixed distance. */
    Zone arrange(Zone zone) {
        if (rows.length < zone.size) {
            rows = new int[zone.size];
        }
        Arrays.setAll(rows, row -> row);
        for (int last = zone.size - 1; last > 1; last--) {
            moveLeastBoundTo(zone, last);
        }
        return arranged.project(zone, rows, zone.size);
    }

    private void moveLeastBoundTo(Zone zone, int last) {
        int best = last;
        int fewest = Integer.MAX_VALUE;
        for (int index = last; index > 0 && fewest > 2; index--) {
            int bounds = 0;
            for (int other = 0; other <= last; other++) {
                bounds += (binds(zone, index, other, last) ? 1 : 0) + (binds(zone, other, index, last) ? 1 : 0);
            }
            if (bounds < fewest) {
                fewest = bounds;
                best = index;
            }
        }
        int row = rows[best];
        rows[best] = rows[last];
        rows[last] = row;
    }

    /** Takes indexes of the rows, of which those up to the last count. */
    private boolean binds(Zone zone, int i, int j, int last) {
        long bound = zone.at(rows[i], rows[j]);
        for (int via = 0; via <= last; via++) {
            if (via != i && via != j && zone.at(rows[i], rows[via]) + zone.at(rows[via], rows[j]) <= bound) {
                return false;
            }
        }
        return i != j;
    }
}
