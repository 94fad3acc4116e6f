package org.reachline.states.zones;

import java.util.function.Consumer;

/** Deals with rows that pass the values at which their clocks stop. One thread uses it at a time, and its receivers do not. They may change the zones. */
public final class Stopping {
    private final ZoneStack parts = new ZoneStack();

    /** Gives zones that make up the points of one, with each row lowered to its stop. Rows beyond the stops stay as they are. It changes the zone. */
    public void forEachStopped(Zone zone, long[] stops, Consumer<Zone> receiver) {
        pin(zone, stops, 1, receiver);
    }

    private void pin(Zone zone, long[] stops, int firstRow, Consumer<Zone> receiver) {
        for (int row = firstRow; row < stops.length; row++) {
            long stop = stops[row];
            if (zone.high(row) > stop) {
                if (zone.low(row) < stop) {
                    Zone running = parts.at(row).load(zone);
                    running.atMost(row, stop);
                    zone.atLeast(row, stop);
                    pin(running, stops, row + 1, receiver);
                }
                zone.assign(row, stop, stop);
            }
        }
        receiver.accept(zone);
    }

    /** Gives disjoint zones that make up the points at which some row has not passed its limit. Rows with a negative one do not count. It changes the zone. */
    public void forEachRunning(Zone zone, long[] limits, Consumer<Zone> receiver) {
        for (int row = 1; row < limits.length; row++) {
            if (limits[row] >= 0 && zone.high(row) <= limits[row]) {
                receiver.accept(zone);
                return;
            }
        }
        for (int row = 1; row < limits.length; row++) {
            if (limits[row] >= 0 && zone.low(row) <= limits[row]) {
                Zone running = parts.at(0).load(zone);
                running.atMost(row, limits[row]);
                receiver.accept(running);
                if (!zone.atLeast(row, limits[row] + 1)) {
                    return;
                }
            }
        }
    }
}
