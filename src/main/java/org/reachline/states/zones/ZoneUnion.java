package org.reachline.states.zones;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Collects zones with the same rows, which may overlap. It always has exactly the points that it was given, but for {@link Merging#HULL}.
 * Each zone that it takes lies in no single earlier one, so additions from a finite range come to an end.
 *
 * <p>It allocates only the zones that it keeps. One thread uses it at a time.
 */
public final class ZoneUnion {
    /** A test whether several zones cover one gives up after so many cuts, since a no costs only time. */
    private static final int MOST_CUTS = 30;

    private final Subtraction others = new Subtraction();
    private final HullTest hullTest = new HullTest(others);
    private final Zone offered = new Zone();
    private Zone grown = new Zone();
    private Zone hull = new Zone();
    private long[][] zones = new long[8][];
    private int[] near = new int[8];
    private int rows;
    private int count;
    private int settled;

    /** How hard an addition tries to keep the zones few. */
    public enum Merging {
        /** Drops each zone that lies in one other. */
        INCLUSION,
        /** Also joins two zones whose union is a zone. */
        PAIRS,
        /** Also drops a zone that several cover, and grows one to each hull with a neighbour that the known zones fill. */
        COVER,
        /** Keeps only the least zone that holds all. It has points that were never given. */
        HULL
    }

    /** Begins anew, with no zones. */
    @CanIgnoreReturnValue
    public ZoneUnion clear(int newRows) {
        rows = newRows;
        count = 0;
        settled = 0;
        return this;
    }

    /** Begins anew, with some stored zones as they are. They are {@link #settled}. */
    @CanIgnoreReturnValue
    public ZoneUnion load(long[][] stored, int newRows) {
        clear(newRows);
        reserve(stored.length);
        System.arraycopy(stored, 0, zones, 0, stored.length);
        count = stored.length;
        settled = count;
        return this;
    }

    public int rows() {
        return rows;
    }

    public int count() {
        return count;
    }

    /** Returns a stored zone. See {@link Matrices}. */
    public long[] get(int index) {
        return zones[index];
    }

    /** Returns how many of its first zones it has had since it was loaded or {@link #settle}d. The others hold all points that came later. */
    public int settled() {
        return settled;
    }

    public void settle() {
        settled = count;
    }

    /** Returns its zones from an index on. */
    public long[][] toArray(int from) {
        return Arrays.copyOfRange(zones, from, count);
    }

    /** Returns how many pairs of zones it has ever compared. */
    public long comparisons() {
        return others.comparisons;
    }

    /** Takes a stored zone as it is. */
    public void append(long[] stored) {
        reserve(count + 1);
        zones[count++] = stored;
    }

    /** Returns false if it has found that the zone has no new point, and so has not changed. */
    @CanIgnoreReturnValue
    public boolean add(Zone zone, Merging merging) {
        return add(zone.cells, false, merging);
    }

    /** Does the same for a stored zone. */
    @CanIgnoreReturnValue
    public boolean add(long[] stored, Merging merging) {
        return add(stored, true, merging);
    }

    private boolean add(long[] given, boolean isStored, Merging merging) {
        int neighbours = findNeighbours(given, merging == Merging.HULL);
        if (neighbours < 0) {
            return false;
        }
        if (neighbours == 0) {
            append(isStored ? given : Matrices.copyOf(given, rows));
            return true;
        }
        grown.load(given, rows);
        boolean several = merging == Merging.COVER && neighbours > 1;
        if (several) {
            pushNeighbours(neighbours);
            if (others.covers(grown, MOST_CUTS)) {
                return false;
            }
            others.push(given);
        }
        boolean grew =
                merging != Merging.INCLUSION && grow(neighbours, merging == Merging.HULL, several ? MOST_CUTS : 0);
        dropWithinGrown(neighbours);
        append(isStored && !grew ? given : grown.store());
        return true;
    }

    /** Lists the zones that may touch one, or all, from the latest to the first. Returns how many they are, or -1 if one of them holds it. */
    private int findNeighbours(long[] given, boolean all) {
        int neighbours = 0;
        if (holdsInOne(given)) {
            return -1;
        }
        for (int index = count - 1; index >= 0; index--) {
            if (all || !Matrices.areApart(given, zones[index], rows, 1)) {
                near[neighbours++] = index;
            }
        }
        return neighbours;
    }

    private void pushNeighbours(int neighbours) {
        others.clear();
        for (int index = 0; index < neighbours; index++) {
            others.push(zones[near[index]]);
        }
    }

    private boolean grow(int neighbours, boolean always, int mostCuts) {
        hullTest.begin(rows);
        others.comparisons += (long) neighbours * rows;
        boolean grew = false;
        for (int index = 0; index < neighbours; index++) {
            long[] neighbour = zones[near[index]];
            if (!grown.holds(neighbour)) {
                hull.load(grown).hull(neighbour);
                if (always || hullTest.isFilled(hull, grown.cells, neighbour, mostCuts)) {
                    Zone smaller = grown;
                    grown = hull;
                    hull = smaller;
                    grew = true;
                }
            }
        }
        return grew;
    }

    private void dropWithinGrown(int neighbours) {
        for (int position = 0; position < neighbours; position++) {
            int index = near[position];
            if (grown.holds(zones[index])) {
                System.arraycopy(zones, index + 1, zones, index, --count - index);
                settled -= index < settled ? 1 : 0;
            }
        }
    }

    /** Whether it has every point of a stored zone. The answer is exact. */
    public boolean covers(long[] stored) {
        int neighbours = findNeighbours(stored, false);
        if (neighbours < 2) {
            return neighbours < 0;
        }
        pushNeighbours(neighbours);
        return others.covers(offered.load(stored, rows), Subtraction.NO_LIMIT);
    }

    /** Gives disjoint zones that make up the points of a stored zone which it lacks. The receiver may change each, and does not use this union. */
    public void forEachOutside(long[] stored, Consumer<Zone> receiver) {
        int neighbours = findNeighbours(stored, false);
        if (neighbours >= 0) {
            pushNeighbours(neighbours);
            others.forEachOutside(offered.load(stored, rows), piece -> {
                receiver.accept(piece);
                return true;
            });
        }
    }

    private void reserve(int wanted) {
        if (wanted > zones.length) {
            zones = Arrays.copyOf(zones, 2 * wanted);
            near = Arrays.copyOf(near, zones.length);
        }
    }

    /** Whether one of its zones has every point of a stored zone. */
    @SuppressWarnings("ReferenceEquality") // Sets share most of their zones.
    public boolean holdsInOne(long[] stored) {
        others.comparisons += count + 1;
        for (int index = count - 1; index >= 0; index--) {
            long[] zone = zones[index];
            if (zone == stored || Matrices.isWithin(stored, zone, rows)) {
                return true;
            }
        }
        return false;
    }

    /** Whether it has some point of a stored zone. The answer is exact. */
    public boolean meets(long[] stored) {
        others.comparisons += count + 1;
        for (int index = 0; index < count; index++) {
            if (!Matrices.areApart(stored, zones[index], rows, 0)
                    && offered.load(stored, rows).intersect(zones[index], rows)) {
                return true;
            }
        }
        return false;
    }
}
