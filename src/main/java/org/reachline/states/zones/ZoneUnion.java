package org.reachline.states.zones;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects zones with the same rows, which may overlap. It always has exactly the points that it was given.
 * Each zone that it takes lies in no single earlier one, so additions from a finite range come to an end.
 *
 * <p>It allocates only the zones that it keeps, and a {@link ZoneTree} once those are many. One thread uses it at a time.
 */
public final class ZoneUnion {
    /** More zones than these are searched by a tree. */
    static final int MOST_LISTED = 40;

    /** A test whether several zones cover one gives up after so many cuts, since a no costs only time. */
    private static final int MOST_CUTS = 30;

    private static final AtomicLong LAST_OWNER = new AtomicLong();

    /** Whether it is given {@link ProductForm products}, and so may make no other zones. */
    private final boolean ofProducts;

    private final Subtraction others;
    private final HullTest hullTest;
    private final Zone offered = new Zone();
    private final Separation separation = new Separation();
    private final ZoneList near = new ZoneList();

    /** All its zones, the settled ones first. With a tree, they are only those that came after it was settled, and some may have been dropped. */
    private final ZoneList listed = new ZoneList();

    private Zone grown = new Zone();
    private Zone hull = new Zone();
    private @Nullable ZoneTree tree;

    /** Its name as the owner of a tree's nodes, or 0 while it owns none. */
    private long owner;

    private int rows;
    private int settled;

    /** How hard an addition tries to keep the zones few. */
    public enum Merging {
        /** Drops each zone that lies in one other. */
        INCLUSION,
        /** Also joins two zones whose union is a zone. */
        PAIRS,
        /** Also drops a zone that several cover, and grows one to each hull with a neighbour that the known zones fill. */
        COVER
    }

    ZoneUnion(boolean ofProducts) {
        this.ofProducts = ofProducts;
        others = new Subtraction(ofProducts);
        hullTest = new HullTest(others);
    }

    /** Begins anew, with no zones. */
    @CanIgnoreReturnValue
    public ZoneUnion clear(int newRows) {
        rows = newRows;
        listed.count = 0;
        settled = 0;
        tree = null;
        owner = 0;
        return this;
    }

    /** Begins anew, with some stored zones as they are. They are {@link #settle}d. */
    @CanIgnoreReturnValue
    public ZoneUnion load(long[][] stored, int newRows) {
        clear(newRows);
        listed.load(stored, stored.length);
        settle();
        return this;
    }

    /** Does the same with the zones of a set. */
    @CanIgnoreReturnValue
    public ZoneUnion load(ZoneSet set) {
        if (set.count <= MOST_LISTED) {
            return load(set.zones(), set.rows);
        }
        clear(set.rows);
        tree = set.tree;
        if (tree == null) {
            tree = new ZoneTree(owner(), rows, set.zones().clone(), 0, set.count);
            set.tree = shareTree();
        }
        return this;
    }

    public int rows() {
        return rows;
    }

    public int count() {
        return tree == null ? listed.count : tree.count;
    }

    /** Returns its stored zones. See {@link Matrices}. */
    public long[][] toArray() {
        if (tree == null) {
            return Arrays.copyOf(listed.zones, listed.count);
        }
        long[][] all = new long[tree.count][];
        tree.copyTo(all, 0);
        return all;
    }

    /** Returns those that it has taken since it was loaded or settled. They hold all the points that came since then. */
    public long[][] unsettled() {
        ZoneTree all = tree;
        return all == null
                ? Arrays.copyOfRange(listed.zones, settled, listed.count)
                : Arrays.stream(listed.zones, 0, listed.count).filter(all::has).toArray(long[][]::new);
    }

    public void settle() {
        listed.count = tree == null ? listed.count : 0;
        settled = listed.count;
    }

    /** Returns its tree, if it has one, which from now on never changes. */
    @Nullable
    ZoneTree shareTree() {
        owner = 0;
        return tree;
    }

    private long owner() {
        owner = owner == 0 ? LAST_OWNER.incrementAndGet() : owner;
        return owner;
    }

    /** Returns how many pairs of zones it has ever compared. */
    public long comparisons() {
        return others.comparisons + near.comparisons;
    }

    /** Takes a stored zone as it is. */
    public void append(long[] stored) {
        listed.add(stored);
        if (tree != null) {
            tree = tree.with(stored, owner());
        }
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
        if (holdsInOne(given)) {
            return false;
        }
        listNear(given, 1);
        if (near.count == 0) {
            append(isStored ? given : Matrices.copyOf(given, rows));
            return true;
        }
        grown.load(given, rows);
        boolean several = merging == Merging.COVER && near.count > 1;
        if (several) {
            others.load(near);
            if (others.covers(grown, MOST_CUTS)) {
                return false;
            }
            others.push(given);
        }
        boolean grew = merging != Merging.INCLUSION && grow(several ? MOST_CUTS : 0);
        dropWithinGrown();
        append(isStored && !grew ? given : grown.store());
        return true;
    }

    /** Whether one of its zones has every point of a stored zone. */
    public boolean holdsInOne(long[] stored) {
        plantIfMany();
        if (tree != null) {
            return tree.holdsInOne(stored, near);
        }
        near.comparisons += listed.count + 1;
        return Matrices.isWithinAny(stored, listed.zones, listed.count, rows);
    }

    private void plantIfMany() {
        if (tree == null && listed.count > MOST_LISTED) {
            tree = new ZoneTree(owner(), rows, toArray(), 0, listed.count);
            listed.load(Arrays.copyOfRange(listed.zones, settled, listed.count), listed.count - settled);
            settled = 0;
        }
    }

    private void listNear(long[] zone, long gap) {
        near.count = 0;
        if (count() == 0) {
            return;
        }
        separation.aimAtZone(zone, rows, gap);
        if (tree == null) {
            near.addNear(separation, listed.zones, listed.count);
        } else {
            tree.listNear(separation, near);
        }
    }

    private boolean grow(int mostCuts) {
        hullTest.begin(rows);
        near.comparisons += (long) near.count * rows;
        boolean grew = false;
        for (int index = 0; index < near.count; index++) {
            long[] neighbour = near.zones[index];
            if (!grown.holds(neighbour)) {
                hull.load(grown).hull(neighbour);
                if (ofProducts) {
                    ProductForm.separate(hull);
                }
                if (hullTest.isFilled(hull, grown.cells, neighbour, mostCuts)) {
                    Zone smaller = grown;
                    grown = hull;
                    hull = smaller;
                    grew = true;
                }
            }
        }
        return grew;
    }

    private void dropWithinGrown() {
        for (int index = 0; index < near.count; index++) {
            long[] neighbour = near.zones[index];
            if (grown.holds(neighbour)) {
                if (tree != null) {
                    tree = tree.without(neighbour, owner());
                } else if (listed.remove(neighbour) < settled) {
                    settled--;
                }
            }
        }
    }

    /** Whether it has every point of a stored zone. The answer is exact. */
    public boolean covers(long[] stored) {
        if (holdsInOne(stored)) {
            return true;
        }
        listNear(stored, 0);
        others.load(near);
        return near.count > 1 && others.covers(offered.load(stored, rows), Subtraction.NO_LIMIT);
    }

    /** Whether it has some point of a stored zone. The answer is exact. */
    public boolean meets(long[] stored) {
        plantIfMany();
        listNear(stored, 0);
        for (int index = 0; index < near.count; index++) {
            if (offered.load(stored, rows).intersect(near.zones[index], rows)) {
                return true;
            }
        }
        return false;
    }

    /** Gives its stored zones that may have a point of another. The receiver does not use this union. */
    public void forEachNear(Zone zone, Consumer<long[]> receiver) {
        listNear(zone.cells, 0);
        for (int index = 0; index < near.count; index++) {
            receiver.accept(near.zones[index]);
        }
    }

    /** Gives zones that make up the points which it has of a stored zone. The receiver may change each, and does not use this union. */
    public void forEachInside(long[] stored, Consumer<Zone> receiver) {
        plantIfMany();
        listNear(stored, 0);
        for (int index = 0; index < near.count; index++) {
            if (offered.load(stored, rows).intersect(near.zones[index], rows)) {
                receiver.accept(offered);
            }
        }
    }

    /** Does the same with disjoint zones for the points that it lacks. */
    public void forEachOutside(long[] stored, Consumer<Zone> receiver) {
        plantIfMany();
        listNear(stored, 0);
        others.load(near);
        others.forEachOutside(offered.load(stored, rows), piece -> {
            receiver.accept(piece);
            return true;
        });
    }
}
