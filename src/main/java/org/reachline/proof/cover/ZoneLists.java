package org.reachline.proof.cover;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbered lists of zones, each of which only ever gains points. In a list that is full, a new zone and the nearest one become their hull. A list
 * that keeps growing becomes one hull for good, which is widened. One thread uses it at a time.
 */
final class ZoneLists {
    /** Real hulls settle after a few additions. One that has grown so often follows a loop that adds a little time in each round. */
    private static final int GROWTHS_BEFORE_WIDENING = 100;

    private static final int GROWTHS_PER_ZONE = 40;

    /** Each list's array begins with these numbers, and its zones follow. The zones from {@code EXPANDED} on are fresh. */
    private static final int COUNT = 0;

    private static final int EXPANDED = 1;
    private static final int GROWTHS = 2;
    private static final int IS_HULL = 3;
    static final int FIRST_ZONE = 4;

    private final SearchMeter meter;
    private int[] @Nullable [] lists = new int[0][];

    /** The zones that additions have looked at. */
    long comparisons;

    /** The zones that were added to a list beside others. */
    long furtherZones;

    ZoneLists(SearchMeter meter) {
        this.meter = meter;
    }

    int count(int list) {
        int[] zones = list < lists.length ? lists[list] : null;
        return zones == null ? 0 : zones[COUNT];
    }

    /** Returns the zones of a list that has some, from {@link #FIRST_ZONE} on. Callers do not change them. */
    int[] zones(int list) {
        return requireNonNull(lists[list]);
    }

    /** Returns the index of a list's first fresh zone. After that none is fresh. */
    int takeFresh(int list) {
        int[] zones = zones(list);
        int first = zones[EXPANDED];
        zones[EXPANDED] = zones[COUNT];
        return first;
    }

    /** Whether one zone of a list holds all of another. */
    boolean holds(int list, int[] zone, int rows) {
        int size = rows * rows;
        for (int index = count(list) - 1; index >= 0; index--) {
            comparisons++;
            if (OpenZones.isWithin(zone, 0, zones(list), FIRST_ZONE + index * size, size)) {
                return true;
            }
        }
        return false;
    }

    /** Adds a zone, which may be changed. Returns whether the list has a fresh zone now, and had none before. */
    boolean add(int list, int[] zone, int rows, int mostZones, MarkingClocks deadlines) {
        int size = rows * rows;
        if (count(list) == 0) {
            append(list, newList(list, size), zone, size);
            return true;
        }
        if (holds(list, zone, rows)) {
            return false;
        }
        int[] zones = zones(list);
        comparisons += (long) zones[COUNT] * rows;
        boolean hadFresh = zones[EXPANDED] < zones[COUNT];
        boolean widens = ++zones[GROWTHS] > GROWTHS_BEFORE_WIDENING + GROWTHS_PER_ZONE * mostZones;
        if (mostZones == 1 || widens) {
            zones[IS_HULL] = 1;
        }
        for (int index = zones[COUNT] - 1; index >= 0; index--) {
            int at = FIRST_ZONE + index * size;
            if (zones[IS_HULL] == 1
                    || OpenZones.isWithin(zones, at, zone, 0, size)
                    || OpenZones.fillTheirHull(zone, zones, at, rows)) {
                OpenZones.growToHull(zone, zones, at, size);
                if (widens && zones[COUNT] == 1) {
                    widen(zone, zones, rows, deadlines);
                }
                remove(zones, index, size);
            }
        }
        if (zones[COUNT] >= mostZones) {
            int nearest = nearestTo(zone, zones, size);
            OpenZones.growToHull(zone, zones, FIRST_ZONE + nearest * size, size);
            remove(zones, nearest, size);
        }
        furtherZones += Math.min(zones[COUNT], 1);
        append(list, zones, zone, size);
        return !hadFresh;
    }

    private static int nearestTo(int[] zone, int[] zones, int size) {
        int nearest = 0;
        long leastDistance = Long.MAX_VALUE;
        for (int index = 0; index < zones[COUNT]; index++) {
            long distance = 0;
            for (int bound = 0; bound < size; bound++) {
                distance += Math.abs(zone[bound] - zones[FIRST_ZONE + index * size + bound]);
            }
            if (distance < leastDistance) {
                leastDistance = distance;
                nearest = index;
            }
        }
        return nearest;
    }

    /** Gives up each bound that has grown beyond the list's only zone, as far as the deadlines allow. */
    private static void widen(int[] zone, int[] zones, int rows, MarkingClocks deadlines) {
        for (int index = 0; index < rows * rows; index++) {
            if (zone[index] > zones[FIRST_ZONE + index]) {
                zone[index] = index < rows ? 0 : deadlines.limitFrom(index / rows, zone[index], index % rows == 0);
            }
        }
        OpenZones.close(zone, rows);
    }

    private static void remove(int[] zones, int index, int size) {
        int at = FIRST_ZONE + index * size;
        System.arraycopy(zones, at + size, zones, at, (--zones[COUNT] - index) * size);
        if (index < zones[EXPANDED]) {
            zones[EXPANDED]--;
        }
    }

    private int[] newList(int list, int size) {
        if (list >= lists.length) {
            int length = Math.max(2 * lists.length, list + 64);
            meter.charge((long) (length - lists.length) * Integer.BYTES);
            lists = Arrays.copyOf(lists, length);
        }
        meter.charge(SearchMeter.bytesOfInts(FIRST_ZONE + size));
        int[] zones = new int[FIRST_ZONE + size];
        lists[list] = zones;
        return zones;
    }

    private void append(int list, int[] zones, int[] zone, int size) {
        int at = FIRST_ZONE + zones[COUNT] * size;
        int[] roomy = zones;
        if (at + size > zones.length) {
            roomy = Arrays.copyOf(zones, at + size * (1 + zones[COUNT] / 2));
            meter.charge((long) (roomy.length - zones.length) * Integer.BYTES);
            lists[list] = roomy;
        }
        System.arraycopy(zone, 0, roomy, at, size);
        roomy[COUNT]++;
    }
}
