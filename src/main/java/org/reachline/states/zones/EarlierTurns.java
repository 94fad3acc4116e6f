package org.reachline.states.zones;

import static org.reachline.states.zones.ProductForm.turnsOf;

import java.util.function.Consumer;
import org.reachline.states.clocks.WaitEffect;

/**
 * Finds the points of some {@link ProductForm products} that come to lie in a set when whole periods are added to their running rows, without
 * leaving their product. A product is convex, so one that has the first point and the last has all between. One thread uses it at a time.
 */
public final class EarlierTurns {
    private final ZoneForm form;
    private final ZoneUnion targets;
    private final Zone start = new Zone();
    private final Zone common = new Zone();
    private final Zone shorter = new Zone();
    private boolean[] running = {};
    private long[] stops = {};

    public EarlierTurns(ZoneForm form) {
        this.form = form;
        targets = form.newUnion();
    }

    /** Returns a measure of its work so far. */
    public long work() {
        return targets.comparisons();
    }

    /**
     * Gives such points at which the scan's row is 0. If the later set is timed, so are they, though some of their times may be out of range.
     *
     * @param rowStops a row that has reached its stop does not run
     */
    public void find(
            ZoneSet states, ZoneSet later, int scanRow, long[] rowStops, Phase phase, Consumer<Zone> receiver) {
        stops = rowStops;
        running = new boolean[form.rowsOf(later.rows)];
        targets.load(later);
        for (long[] product : states.zones()) {
            start.loadWithZeros(product, states.rows, later.rows);
            if (later.timed != null) {
                running[stops.length] = true;
                form.assignAtLeast(start, stops.length, -Zone.FOREVER, Zone.FOREVER, phase);
            }
            Consumer<Zone> goBack = last -> {
                if (form.shiftRunning(last, running, -1) && last.intersect(product, states.rows)) {
                    if (later.timed == WaitEffect.ADDS) {
                        receiver.accept(withShorterTimes(last, phase));
                    }
                    receiver.accept(last);
                }
            };
            form.forEachBounded(
                    start,
                    scanRow,
                    0,
                    0,
                    beginning -> targets.forEachNear(beginning, target -> {
                        if (common.load(beginning).intersect(target, later.rows)) {
                            cutAtStops(common, 1, scanRow, goBack);
                        }
                    }));
        }
    }

    private void cutAtStops(Zone zone, int row, int scanRow, Consumer<Zone> receiver) {
        if (row == stops.length) {
            receiver.accept(zone);
            return;
        }
        form.split(
                zone,
                row,
                0,
                stops[row] - 1,
                below -> {
                    running[row] = row != scanRow;
                    cutAtStops(below, row + 1, scanRow, receiver);
                },
                stopped -> {
                    running[row] = false;
                    cutAtStops(stopped, row + 1, scanRow, receiver);
                });
    }

    /** Returns the same states with every time that is shorter by a turn or more. The row holds a time's negative. */
    private Zone withShorterTimes(Zone timed, Phase phase) {
        int row = stops.length;
        shorter.load(timed);
        form.assignAtLeast(shorter, row, 0, 0, phase);
        int turns = turnsOf(row);
        for (int other = 0; other < shorter.size; other++) {
            shorter.cells[turns * shorter.size + other] =
                    other == turns ? 0 : timed.at(turns, other) + Zone.FOREVER / form.period();
            shorter.cells[other * shorter.size + turns] = other == turns ? 0 : timed.at(other, turns) - 1;
        }
        ProductForm.separate(shorter);
        return shorter;
    }
}
