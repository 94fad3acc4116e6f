package org.reachline.states.zones;

import static org.reachline.states.zones.ProductForm.restOf;
import static org.reachline.states.zones.ProductForm.turnsOf;

import java.util.function.Consumer;

/**
 * Cuts a zone into disjoint pieces on which a {@link RowMap} is a mere shift: each row of the image's matrix is a row of the piece's, plus an
 * offset. So the image of a piece is a zone, and so is the part of it that leads into a zone. One thread uses it at a time, and its receivers do not.
 */
final class MappedRows {
    private final ZoneForm form;
    private final long period;

    // These are by the row of the image's matrix, and hold for the piece at hand. A row that has stopped is row 0 plus
    // its stop.
    private int[] rows = {};
    private long[] offsets = {};

    private int size;
    private RowMap map = new RowMap(new int[0], new long[0], Phase.START);
    private Consumer<Zone> receiver = ZoneForm.DROP;

    MappedRows(ZoneForm form) {
        this.form = form;
        period = form.period();
    }

    /** Rows beyond the map's stops never stop. It changes the zone. */
    void forEachPiece(Zone zone, RowMap wanted, Consumer<Zone> pieces) {
        map = wanted;
        receiver = pieces;
        size = form.sizeOf(wanted.rows().length);
        if (rows.length < size) {
            rows = new int[size];
            offsets = new long[size];
        }
        for (int row = 1; row < wanted.rows().length; row++) {
            follow(row, wanted.rows()[row], 0);
        }
        cutAtStops(zone, 1);
    }

    private void follow(int row, int former, long offset) {
        if (period == 0) {
            rows[row] = former;
            offsets[row] = offset;
        } else {
            rows[restOf(row)] = restOf(former);
            rows[turnsOf(row)] = turnsOf(former);
            offsets[restOf(row)] = offset;
            offsets[turnsOf(row)] = 0;
        }
    }

    private void cutAtStops(Zone zone, int firstRow) {
        long[] stops = map.stops();
        for (int next = firstRow; next < stops.length; next++) {
            int row = next;
            int former = map.rows()[row];
            if (form.bound(zone, former, 0) > stops[row]) {
                form.split(zone, former, 0, stops[row] - 1, running -> cutAtStops(running, row + 1), stopped -> {
                    follow(row, 0, stops[row]);
                    cutAtStops(stopped, row + 1);
                    follow(row, former, 0);
                });
                return;
            }
        }
        if (period == 0) {
            receiver.accept(zone);
        } else {
            cutByTurnsOfPhase(zone);
        }
    }

    /** Moves the turns of the phase's row into its rest. */
    private void cutByTurnsOfPhase(Zone zone) {
        int row = map.phase().row();
        int former = rows[turnsOf(row)];
        for (long turns = zone.low(former), last = zone.high(former); turns <= last; turns++) {
            Zone piece = turns < last ? form.push(zone) : zone;
            piece.atLeast(former, turns);
            piece.atMost(former, turns);
            carry(row, -turns);
            cutByRests(piece, 1);
            carry(row, turns);
            if (turns < last) {
                form.pop();
            }
        }
    }

    /** Brings the rest of each row from one on into the period that begins at the phase. */
    private void cutByRests(Zone zone, int row) {
        if (turnsOf(row) >= size) {
            receiver.accept(zone);
            return;
        }
        if (row == map.phase().row()) {
            cutByRests(zone, row + 1);
            return;
        }
        int own = rows[restOf(row)];
        int anchor = rows[restOf(map.phase().row())];
        long ahead = offsets[restOf(row)]
                - offsets[restOf(map.phase().row())]
                - map.phase().offset();
        long last = Math.floorDiv(ahead + zone.at(own, anchor), period);
        for (long turns = Math.floorDiv(ahead - zone.at(anchor, own), period); turns <= last; turns++) {
            Zone piece = turns < last ? form.push(zone) : zone;
            piece.constrain(anchor, own, ahead - period * turns);
            piece.constrain(own, anchor, period * (turns + 1) - 1 - ahead);
            carry(row, turns);
            cutByRests(piece, row + 1);
            carry(row, -turns);
            if (turns < last) {
                form.pop();
            }
        }
    }

    /** Moves so many periods from a row's rest into its turns. */
    private void carry(int row, long turns) {
        offsets[restOf(row)] -= period * turns;
        offsets[turnsOf(row)] += turns;
    }

    /** Makes a zone the image of the piece at hand, and returns it. */
    Zone load(Zone image, Zone piece) {
        image.project(piece, rows, size);
        for (int row = 1; row < size; row++) {
            if (offsets[row] != 0) {
                image.shift(row, offsets[row]);
            }
        }
        return image;
    }

    /**
     * Keeps the points of the piece at hand whose images meet the bounds that a stored zone puts on its first rows. If there are none it returns
     * false, and the piece must be loaded anew.
     */
    boolean restrict(Zone piece, long[] target, int boundedRows) {
        for (int i = 0; i < boundedRows; i++) {
            for (int j = 0; j < size; j++) {
                if ((period == 0 || ProductForm.areOfOneZone(i, j))
                        && !piece.constrain(rows[i], rows[j], target[i * size + j] - offsets[i] + offsets[j])) {
                    return false;
                }
            }
        }
        return true;
    }
}
