package org.reachline.states.zones;

import java.util.Arrays;

/** A workspace for each depth of a recursion. One thread uses it at a time. */
final class ZoneStack {
    private Zone[] zones = {};

    Zone at(int depth) {
        if (depth >= zones.length) {
            int made = zones.length;
            zones = Arrays.copyOf(zones, 2 * depth + 2);
            for (int index = made; index < zones.length; index++) {
                zones[index] = new Zone();
            }
        }
        return zones[depth];
    }
}
