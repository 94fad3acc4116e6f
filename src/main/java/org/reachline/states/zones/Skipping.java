package org.reachline.states.zones;

import java.util.function.Consumer;

/**
 * Guesses what a zone becomes while a short loop turns idly: all its running rows grow together, until the first reaches its next <i>border</i>.
 * Nothing relies on the guess being right. One thread uses it at a time.
 */
public final class Skipping {
    private final ZoneForm form;
    private final Consumer<Zone> receiver;
    private long[][] borders = {};
    private boolean[] running = {};

    /** In each point that the receiver gets, some row is below its last border. */
    public Skipping(ZoneForm form, Consumer<Zone> receiver) {
        this.form = form;
        this.receiver = receiver;
    }

    /** Takes the ascending borders of each row. A row stops at its last. It changes the zone. */
    public void skip(Zone zone, long[][] rowBorders) {
        borders = rowBorders;
        if (running.length < borders.length) {
            running = new boolean[borders.length];
        }
        cut(zone, 1, 0, RowBounds.NONE);
    }

    /** Cuts a zone by the next border of each row from one on. That row has reached so many borders. */
    private void cut(Zone zone, int row, int reached, RowBounds limits) {
        if (row == borders.length) {
            if (limits.count() > 0 && form.shiftRunning(zone, running, 1)) {
                form.forEachWithin(zone, limits, receiver);
            }
        } else if (reached == borders[row].length) {
            running[row] = false;
            cut(zone, row + 1, 0, limits);
        } else {
            long last = borders[row][reached] - 1;
            form.split(
                    zone,
                    row,
                    0,
                    last,
                    below -> {
                        running[row] = true;
                        cut(below, row + 1, 0, limits.and(row, 0, last));
                    },
                    beyond -> cut(beyond, row, reached + 1, limits));
        }
    }
}
