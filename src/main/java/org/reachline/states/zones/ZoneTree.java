package org.reachline.states.zones;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A search tree over many stored zones. Each node has the hull of all that were ever below it, and is cut at one value of the middle of one
 * difference. Only the <i>owner</i> that made a node changes it, and others copy it first. So versions share most of their nodes, and threads may
 * share a tree once its owner has let go of it.
 */
final class ZoneTree {
    private static final int LEAF_ZONES = 12;
    private static final int MOST_SAMPLES = 24;
    private static final long BYTES_PER_NODE = 96;

    /** How many zones it has, and the sum of their hashes. */
    int count;

    int hashSum;

    private final long owner;
    private final int rows;
    private final long[] hull;

    /** How many zones it may take until it is built anew, which keeps it balanced and its hull tight. */
    private int additionsLeft;

    /** Those of a leaf. */
    private long[][] zones = {};

    // A leaf has no children. The zones whose cell less its opposite is above the cut lie in the high one.
    private @Nullable ZoneTree low;
    private @Nullable ZoneTree high;
    private int cell;
    private int opposite;
    private long cut;

    /** See {@link Matrices#mark}. */
    private int mark;

    /** Takes some zones of an array, at least one, which it reorders. */
    ZoneTree(long owner, int rows, long[][] stored, int from, int to) {
        this.owner = owner;
        this.rows = rows;
        count = to - from;
        additionsLeft = Math.max(LEAF_ZONES / 2, 2 * count);
        hull = Arrays.copyOf(stored[from], rows * rows);
        int middle = count > LEAF_ZONES ? divide(stored, from, to) : from;
        if (middle == from) {
            zones = Arrays.copyOfRange(stored, from, to + LEAF_ZONES / 2);
            Arrays.fill(zones, count, zones.length, null);
            additionsLeft = Math.max(LEAF_ZONES / 2, count / 2);
            for (int index = from; index < to; index++) {
                widen(stored[index]);
                hashSum += Matrices.hashOf(stored[index]);
            }
        } else {
            low = new ZoneTree(owner, rows, stored, from, middle);
            high = new ZoneTree(owner, rows, stored, middle, to);
            widen(low.hull);
            widen(high.hull);
            hashSum = low.hashSum + high.hashSum;
        }
    }

    private ZoneTree(long owner, ZoneTree other) {
        this.owner = owner;
        rows = other.rows;
        count = other.count;
        hashSum = other.hashSum;
        additionsLeft = other.additionsLeft;
        hull = other.hull.clone();
        zones = other.low == null ? other.zones.clone() : other.zones;
        low = other.low;
        high = other.high;
        cell = other.cell;
        opposite = other.opposite;
        cut = other.cut;
    }

    /** Chooses the cut, moves the low zones to the front, and returns where the others begin. That is the first if no cut divides them. */
    private int divide(long[][] stored, int from, int to) {
        int stride = Math.ceilDiv(to - from, MOST_SAMPLES);
        double best = 0;
        for (int i = 1; i < rows; i++) {
            for (int j = 0; j < i; j++) {
                long least = Long.MAX_VALUE;
                long most = Long.MIN_VALUE;
                long width = 0;
                long sum = 0;
                for (int index = from; index < to; index += stride) {
                    long middle = stored[index][i * rows + j] - stored[index][j * rows + i];
                    least = Math.min(least, middle);
                    most = Math.max(most, middle);
                    sum += middle;
                    width += stored[index][i * rows + j] + stored[index][j * rows + i] + 1;
                }
                if (most - least > best * width) {
                    best = (double) (most - least) / width;
                    cell = i * rows + j;
                    opposite = j * rows + i;
                    cut = Math.floorDiv(sum, Math.ceilDiv(to - from, stride));
                }
            }
        }
        int middle = from;
        for (int index = from; index < to && best > 0; index++) {
            long[] zone = stored[index];
            if (!isHigh(zone)) {
                stored[index] = stored[middle];
                stored[middle++] = zone;
            }
        }
        return middle;
    }

    private boolean isHigh(long[] zone) {
        return zone[cell] - zone[opposite] > cut;
    }

    private void widen(long[] zone) {
        for (int index = 0; index < hull.length; index++) {
            hull[index] = Math.max(hull[index], zone[index]);
        }
    }

    /** Returns the tree with one more zone. */
    ZoneTree with(long[] zone, long changer) {
        if (additionsLeft == 0) {
            long[][] all = new long[count + 1][];
            all[copyTo(all, 0)] = zone;
            return new ZoneTree(changer, rows, all, 0, all.length);
        }
        ZoneTree own = owner == changer ? this : new ZoneTree(changer, this);
        if (low == null || high == null) {
            own.zones = count < own.zones.length ? own.zones : Arrays.copyOf(own.zones, 2 * count);
            own.zones[count] = zone;
        } else if (isHigh(zone)) {
            own.high = high.with(zone, changer);
        } else {
            own.low = low.with(zone, changer);
        }
        own.widen(zone);
        own.count++;
        own.additionsLeft--;
        own.hashSum += Matrices.hashOf(zone);
        return own;
    }

    /** Returns the tree without a zone that it has. */
    ZoneTree without(long[] zone, long changer) {
        ZoneTree own = owner == changer ? this : new ZoneTree(changer, this);
        if (low == null || high == null) {
            int index = indexOf(zone);
            own.zones[index] = own.zones[count - 1];
            Arrays.fill(own.zones, count - 1, count, null);
        } else if (isHigh(zone)) {
            own.high = high.without(zone, changer);
        } else {
            own.low = low.without(zone, changer);
        }
        own.count--;
        own.hashSum -= Matrices.hashOf(zone);
        return own;
    }

    /** Whether this very array is one of its zones. */
    boolean has(long[] zone) {
        return (low == null || high == null) ? indexOf(zone) >= 0 : (isHigh(zone) ? high : low).has(zone);
    }

    @SuppressWarnings("ReferenceEquality") // A tree holds each array once.
    private int indexOf(long[] zone) {
        int index = count - 1;
        while (index >= 0 && zones[index] != zone) {
            index--;
        }
        return index;
    }

    /** Whether one of its zones has every point of another. It counts its comparisons in a list. */
    boolean holdsInOne(long[] zone, ZoneList counter) {
        counter.comparisons++;
        if (!Matrices.isWithin(zone, hull, rows)) {
            return false;
        }
        if (low == null || high == null) {
            counter.comparisons += count;
            return Matrices.isWithinAny(zone, zones, count, rows);
        }
        return isHigh(zone)
                ? high.holdsInOne(zone, counter) || low.holdsInOne(zone, counter)
                : low.holdsInOne(zone, counter) || high.holdsInOne(zone, counter);
    }

    /** Adds its zones that are not {@link Separation apart} from another to a list. */
    void listNear(Separation zone, ZoneList near) {
        near.comparisons++;
        if (zone.isApart(hull)) {
            return;
        }
        if (low == null || high == null) {
            near.addNear(zone, zones, count);
        } else {
            high.listNear(zone, near);
            low.listNear(zone, near);
        }
    }

    /** Writes its zones from an index on, and returns the next. */
    int copyTo(long[][] all, int at) {
        if (low == null || high == null) {
            System.arraycopy(zones, 0, all, at, count);
            return at + count;
        }
        return high.copyTo(all, low.copyTo(all, at));
    }

    /** Does for its nodes and zones as {@link Matrices#mark}. Its owner has let go of it. */
    long mark(int newMark) {
        if (mark == newMark) {
            return 0;
        }
        mark = newMark;
        long bytes = BYTES_PER_NODE + (long) hull.length * Long.BYTES;
        if (low != null && high != null) {
            return bytes + low.mark(newMark) + high.mark(newMark);
        }
        for (int index = 0; index < count; index++) {
            bytes += Matrices.mark(zones[index], newMark);
        }
        return bytes + (long) zones.length * Integer.BYTES;
    }
}
