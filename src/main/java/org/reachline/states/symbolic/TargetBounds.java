package org.reachline.states.symbolic;

import java.util.function.Consumer;
import java.util.stream.Stream;
import org.reachline.states.clocks.WaitEffect;
import org.reachline.states.zones.Zone;
import org.reachline.states.zones.ZoneSet;
import org.reachline.states.zones.ZoneUnion;

/**
 * Finds the moments at which a move leads into a set of its target. Every successor of those moments fits the set's layout, so one clock
 * stands for each level. One thread uses it at a time.
 */
final class TargetBounds {
    long work;

    private final Consumer<Zone> receiver;
    private final Zone narrowed = new Zone();
    private final Zone successors = new Zone();
    private final ZoneUnion zones = new ZoneUnion();
    private long[] stops = {};
    private int targetRows;

    /** How many of the target's rows bound the others from above. The row of a time that waits add to may pass 0, and so does not. */
    private int boundedRows;

    // Each row of the target is a row of the moments, plus a value. One that has stopped is row 0 plus its stop.
    private int[] rows = {};
    private long[] offsets = {};

    /** By a row of the target, the moments at which it has stopped. */
    private Zone[] stopped = {};

    /** The receiver may change each zone. */
    TargetBounds(Consumer<Zone> receiver) {
        this.receiver = receiver;
    }

    void aim(ZoneSet targets, ClockLayout layout, ZoneAction action) {
        zones.load(targets);
        stops = layout.levelStops;
        targetRows = targets.rows;
        boundedRows = targets.timed == WaitEffect.ADDS ? targetRows - 1 : targetRows;
        if (rows.length <= targetRows) {
            rows = new int[targetRows + 1];
            offsets = new long[rows.length];
            stopped = Stream.generate(Zone::new).limit(rows.length).toArray(Zone[]::new);
        }
        for (int clock = 0; clock < layout.levels.length; clock++) {
            int level = layout.levels[clock];
            if (level != ClockLayout.ZERO && layout.stops[clock] == stops[level]) {
                rows[level] = action.rowOfClock[clock];
            }
        }
        rows[stops.length] = action.timing.waitRow + 1;
    }

    /** Gives zones that make up those of some moments that lead into the set. It changes the moments. */
    void impose(Zone moments) {
        cutAtStops(moments, 1);
    }

    private void cutAtStops(Zone moments, int firstLevel) {
        for (int level = firstLevel; level < stops.length; level++) {
            int row = rows[level];
            if (moments.high(row) > stops[level]) {
                stopped[level].load(moments).atLeast(row, stops[level]);
                rows[level] = 0;
                offsets[level] = stops[level];
                cutAtStops(stopped[level], level + 1);
                rows[level] = row;
                offsets[level] = 0;
                if (!moments.atMost(row, stops[level] - 1)) {
                    return;
                }
            }
        }
        successors.project(moments, rows, targetRows);
        for (int level = 1; level < stops.length; level++) {
            if (offsets[level] != 0) {
                successors.shift(level, offsets[level]);
            }
        }
        if (boundedRows < targetRows) {
            successors.lower(boundedRows);
        }
        long before = zones.comparisons();
        zones.forEachNear(successors, target -> {
            if (restrict(narrowed.load(moments), target)) {
                receiver.accept(narrowed);
            }
        });
        work += zones.comparisons() - before;
    }

    private boolean restrict(Zone moments, long[] target) {
        work += 2L * targetRows;
        for (int i = 0; i < boundedRows; i++) {
            for (int j = 0; j < targetRows; j++) {
                if (!moments.constrain(rows[i], rows[j], target[i * targetRows + j] - offsets[i] + offsets[j])) {
                    return false;
                }
            }
        }
        return true;
    }
}
