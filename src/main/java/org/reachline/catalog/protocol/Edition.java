package org.reachline.catalog.protocol;

import java.util.Comparator;

/**
 * Orders one catalog's lists of members, by the place in its history at which each was issued. Releases up to 0.6.0 stored a date and a
 * random number here. The first group after an upgrade gets a higher serial than that date.
 *
 * @param number the {@linkplain GroupId#serial serial} of the group that issued it
 * @param tieBreak the term and the index that this group's log had reached
 */
public record Edition(long number, long tieBreak) implements Comparable<Edition> {
    private static final int INDEX_BITS = 30;
    private static final Comparator<Edition> ORDER =
            Comparator.comparingLong(Edition::number).thenComparingLong(Edition::tieBreak);

    /** That of a list which was taken from a connection file. Any that was issued is newer. */
    public static final Edition FIRST = new Edition(0, 0);

    public static Edition at(GroupId group, Position position) {
        return new Edition(
                group.serial(),
                (position.term() << INDEX_BITS) + Math.clamp(position.index(), 0, (1 << INDEX_BITS) - 1));
    }

    /** Returns the least edition after this one. */
    public Edition next() {
        return new Edition(number, tieBreak + 1);
    }

    @Override
    public int compareTo(Edition other) {
        return ORDER.compare(this, other);
    }
}
