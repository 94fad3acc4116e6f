package org.reachline.proof;

import java.util.BitSet;

/**
 * One way to cover a line for a question.
 *
 * @param words tell the user how a verdict was proved
 * @param exact the stations that are there as they are
 * @param stations all that are there. The others of them are there as their interfaces, unless those are too large.
 * @param mostZones of one marking, before they become a hull
 * @param mostWork the budget of one search
 * @param isTimeless whether its interfaces tell only which phases end, and not when. Modes and revisions that differ in times then look alike.
 */
record Rung(String words, BitSet exact, BitSet stations, int mostZones, long mostWork, boolean isTimeless) {
    Rung(String words, BitSet exact, BitSet stations, int mostZones, long mostWork) {
        this(words, exact, stations, mostZones, mostWork, false);
    }

    Rung withAtLeast(long work) {
        return new Rung(words, exact, stations, mostZones, Math.max(mostWork, work), isTimeless);
    }

    Rung withZones(int most) {
        return new Rung(words, exact, stations, most, mostWork, isTimeless);
    }

    /** Whether it is one of the last, which give up no more than they must. */
    boolean isPrecise() {
        return mostZones > 1 && mostWork > Effort.LARGE_LINE.sliceWork;
    }

    /** Whether a search on it is bound to pass its budget, if one on another has. */
    boolean isHarderThan(Rung other) {
        return hasAllOf(other)
                && mostZones >= other.mostZones
                && mostWork <= other.mostWork
                && isTimeless == other.isTimeless;
    }

    /** Whether it has each station of another, at least as exactly. */
    boolean hasAllOf(Rung other) {
        return holdsAll(exact, other.exact) && holdsAll(stations, other.stations);
    }

    private static boolean holdsAll(BitSet set, BitSet others) {
        return others.stream().allMatch(set::get);
    }
}
