package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import org.reachline.states.clocks.ClockSets;

/** Combines two sets of states. Only the markings that both have, and one of them in part, need a diagram. */
enum SetCombination {
    INTERSECTION,
    UNION,
    DIFFERENCE;

    /** Does all at once if both have only whole markings, and tells whether it has. */
    boolean applyToBits(StateColumn left, StateColumn right, StateColumn result) {
        if (left.hasParts() || right.hasParts()) {
            return false;
        }
        for (int word = 0; word < result.present.words.size(); word++) {
            int one = left.present.words.get(word);
            int other = right.present.words.get(word);
            result.present.words.set(
                    word, this == INTERSECTION ? one & other : this == UNION ? one | other : one & ~other);
        }
        return true;
    }

    /** Takes two sets of one marking. */
    int apply(int one, int other, ClockSets clockSets) {
        if (one == EMPTY || other == EMPTY || one == other) {
            // The empty set is 0.
            return this == INTERSECTION ? one & other : this == UNION ? one | other : one & ~other;
        }
        return switch (this) {
            case INTERSECTION -> clockSets.intersection(one, other);
            case UNION -> clockSets.union(one, other);
            case DIFFERENCE -> clockSets.difference(one, other);
        };
    }
}
