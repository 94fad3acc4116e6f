package org.reachline.catalog.protocol;

import java.security.SecureRandom;
import java.util.Comparator;

/**
 * Orders the lists of members.
 *
 * @param number is its issuer's clock in milliseconds, or one more than the highest that the issuer has seen
 */
public record Edition(long number, long tieBreak) implements Comparable<Edition> {
    private static final SecureRandom RANDOM = new SecureRandom();

    private static final Comparator<Edition> ORDER =
            Comparator.comparingLong(Edition::number).thenComparingLong(Edition::tieBreak);

    /** That of a list which was taken from a connection file. Any that was issued is newer. */
    public static final Edition FIRST = new Edition(0, 0);

    public Edition next(long nowMillis) {
        return new Edition(Math.max(number + 1, nowMillis), RANDOM.nextLong());
    }

    @Override
    public int compareTo(Edition other) {
        return ORDER.compare(this, other);
    }
}
