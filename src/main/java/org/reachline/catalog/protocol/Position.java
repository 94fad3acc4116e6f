package org.reachline.catalog.protocol;

import java.util.Comparator;

/** A place in the replicated log. Of two logs, the one that ends at the greater position is the more complete. */
public record Position(long term, long index) implements Comparable<Position> {
    /** The end of an empty log. */
    public static final Position NONE = new Position(0, -1);

    /** The index of the snapshot with which every group starts. */
    public static final long SEED_INDEX = 1;

    private static final Comparator<Position> ORDER =
            Comparator.comparingLong(Position::term).thenComparingLong(Position::index);

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }
}
