package org.reachline.catalog.protocol;

import java.time.Instant;
import java.util.Collection;

/**
 * Numbers the generations. The high bits of a number hold the second of its recovery, so that recoveries which know
 * nothing of each other rank by the clock. The low bits hold the term at which its log starts. Terms cannot rank them,
 * since each recovery puts those further ahead of the clock.
 *
 * <p>The high bits are 0 in a catalog that was only formed, or that an earlier release recovered. So numbers are
 * ordered only by {@link #compare}.
 */
public final class Generations {
    private static final int TERM_BITS = 33;
    private static final Instant FIRST_SECOND = Instant.parse("2026-01-01T00:00:00Z");

    /** Lies in 2060. Later recoveries rank by their terms. */
    private static final long LAST_SECOND = Long.MAX_VALUE >> TERM_BITS;

    /** Is more terms than the lost members can have gone through without the survivors. */
    private static final long TERM_LEAP = 1000;

    private Generations() {}

    public static long firstTerm(long generation) {
        return generation & ((1L << TERM_BITS) - 1);
    }

    /** Returns a number with the high bits filled in. An earlier release's lies one leap after its second, or more. */
    public static long rank(long generation) {
        long second = generation - TERM_LEAP - FIRST_SECOND.getEpochSecond();
        return generation == firstTerm(generation)
                ? (Math.clamp(second, 0, LAST_SECOND) << TERM_BITS) + generation
                : generation;
    }

    /** Is a total order: no two numbers are equal in it. */
    public static int compare(long one, long other) {
        int order = Long.compare(rank(one), rank(other));
        return order == 0 ? Long.compare(one, other) : order;
    }

    public static boolean isLater(long one, long other) {
        return compare(one, other) > 0;
    }

    /** Returns a generation above some ranks and terms, whatever the clock says. Its terms are above theirs too. */
    public static long after(Collection<Long> past, Instant now) {
        long second = Math.clamp(now.getEpochSecond() - FIRST_SECOND.getEpochSecond(), 0, LAST_SECOND);
        long term = 0;
        for (long number : past) {
            second = Math.max(second, number >> TERM_BITS);
            term = Math.max(term, firstTerm(number));
        }
        return (second << TERM_BITS) + term + TERM_LEAP;
    }
}
