package org.reachline.proof.line;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.reachline.model.Transition;
import org.reachline.model.ordering.DisjointSets;

/** What the arcs alone say about a line's tokens: places that arcs join stay bounded if no transition adds to their sum. Immutable. */
public final class TokenBounds {
    /** A generous cover holds at least so many tokens on any other place. */
    private static final int COUNTER_LIMIT = (1 << 16) - 1;

    /** Other covers hold so many times the largest number of tokens that the nets name. A counter beyond that has mostly run away. */
    private static final int NAMED_NUMBERS = 4;

    private final int[] limits;
    private final BitSet bounded = new BitSet();

    TokenBounds(List<ModeOfLine> modes, int places) {
        DisjointSets joined = new DisjointSets(places);
        BitSet gaining = new BitSet();
        long named = modes.stream().mapToLong(TokenBounds::largestNumber).max().orElse(0);
        for (ModeOfLine mode : modes) {
            for (Transition transition : mode.net().transitions()) {
                long gain = 0;
                int first = -1;
                for (Transition.Put put : transition.puts()) {
                    first = first < 0 ? mode.linePlaces()[put.place()] : first;
                    joined.join(first, mode.linePlaces()[put.place()]);
                    gain += put.weight();
                }
                for (Transition.Take take : transition.takes()) {
                    first = first < 0 ? mode.linePlaces()[take.place()] : first;
                    joined.join(first, mode.linePlaces()[take.place()]);
                    gain -= take.weight();
                }
                if (gain > 0) {
                    gaining.set(first);
                }
            }
        }
        BitSet growingGroups = new BitSet();
        gaining.stream().map(joined::leastWith).forEach(growingGroups::set);
        long[] mostInGroup = new long[places];
        for (ModeOfLine mode : modes) {
            long[] sums = new long[places];
            for (int place = 0; place < places; place++) {
                int group = joined.leastWith(place);
                sums[group] += mode.tokens()[place];
                mostInGroup[group] = Math.max(mostInGroup[group], sums[group]);
            }
        }
        limits = new int[places];
        for (int place = 0; place < places; place++) {
            int group = joined.leastWith(place);
            bounded.set(place, !growingGroups.get(group) && mostInGroup[group] <= Integer.MAX_VALUE);
            limits[place] =
                    Math.clamp(bounded.get(place) ? mostInGroup[group] : NAMED_NUMBERS * named, 0, Integer.MAX_VALUE);
        }
    }

    private static long largestNumber(ModeOfLine mode) {
        long largest = Arrays.stream(mode.tokens()).max().orElse(0);
        for (Transition transition : mode.net().transitions()) {
            for (Transition.Take take : transition.takes()) {
                largest = Math.max(largest, take.weight());
            }
            for (Transition.Put put : transition.puts()) {
                largest = Math.max(largest, put.weight());
            }
            largest = Math.max(
                    largest,
                    transition
                            .tests()
                            .mapToInt(Transition.Test::threshold)
                            .max()
                            .orElse(0));
        }
        return largest;
    }

    /** Returns the most tokens that a cover holds on a place. */
    int limitOf(int place, boolean generous) {
        return generous && !bounded.get(place) ? Math.max(limits[place], COUNTER_LIMIT) : limits[place];
    }

    /** Whether a place, and all that arcs join to it, never hold more than one token between them. */
    boolean isSafe(int place) {
        return bounded.get(place) && limits[place] <= 1;
    }

    public boolean isBounded(Station station) {
        return bounded.nextClearBit(station.firstPlace()) >= station.endPlace();
    }
}
