package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import org.reachline.states.clocks.ClockSets;

/** Combines two sets of states, marking by marking. In most markings one is empty or both are equal, which needs no diagram. */
enum SetCombination {
    INTERSECTION,
    UNION,
    DIFFERENCE;

    private static final int MARKINGS_AT_ONCE = 512;

    /** Does a few markings from the first on, and returns the next. */
    int apply(int[] left, int[] right, int[] result, int first, int count, ClockSets diagrams) {
        int limit = (int) Math.min(count, (long) first + MARKINGS_AT_ONCE);
        for (int marking = first; marking < limit; marking++) {
            int one = left[marking];
            int other = right[marking];
            if (one != EMPTY && other != EMPTY && one != other) {
                result[marking] = diagrams.intern(
                        switch (this) {
                            case INTERSECTION -> diagrams.backward().intersection(one, other);
                            case UNION -> diagrams.union(one, other);
                            case DIFFERENCE -> diagrams.backward().difference(one, other);
                        });
                return marking + 1;
            }
            // The empty set is 0.
            result[marking] = this == INTERSECTION ? one & other : this == UNION ? one | other : one & ~other;
        }
        return limit;
    }
}
