package org.reachline.states.zones;

import java.util.Arrays;

/** Some stored zones in a row. One thread uses it at a time. */
final class ZoneList {
    long[][] zones = new long[16][];
    int count;

    /** How many pairs of zones were compared to fill it. */
    long comparisons;

    void add(long[] zone) {
        if (count == zones.length) {
            zones = Arrays.copyOf(zones, 2 * count);
        }
        zones[count++] = zone;
    }

    void load(long[][] others, int length) {
        if (length > zones.length) {
            zones = new long[2 * length][];
        }
        System.arraycopy(others, 0, zones, 0, length);
        count = length;
    }

    /** Adds those of the first few candidates that are not {@link Separation apart} from a zone, the last first. */
    void addNear(Separation zone, long[][] candidates, int length) {
        comparisons += length;
        for (int index = length - 1; index >= 0; index--) {
            if (!zone.isApart(candidates[index])) {
                add(candidates[index]);
            }
        }
    }

    /** Removes this very array, which it has, and returns where that was. */
    @SuppressWarnings("ReferenceEquality") // The caller has it from this list.
    int remove(long[] zone) {
        int index = --count;
        while (zones[index] != zone) {
            index--;
        }
        System.arraycopy(zones, index + 1, zones, index, count - index);
        return index;
    }
}
