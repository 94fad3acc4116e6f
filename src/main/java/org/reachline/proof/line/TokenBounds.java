package org.reachline.proof.line;

import java.util.BitSet;
import java.util.List;
import org.reachline.model.Transition;
import org.reachline.model.ordering.DisjointSets;

/** What the arcs alone say about a line's tokens: places that arcs join stay bounded if no transition adds to their sum. Immutable. */
public final class TokenBounds {
    /** A cover holds so many tokens on any other place, or its declared ones if those are more. */
    private static final int COUNTER_LIMIT = (1 << 16) - 1;

    private final int[] limits;
    private final BitSet bounded = new BitSet();

    TokenBounds(List<ModeOfLine> modes, int places) {
        DisjointSets joined = new DisjointSets(places);
        BitSet gaining = new BitSet();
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
            limits[place] = Math.clamp(mostInGroup[group], bounded.get(place) ? 0 : COUNTER_LIMIT, Integer.MAX_VALUE);
        }
    }

    int limitOf(int place) {
        return limits[place];
    }

    public boolean isBounded(Station station) {
        return bounded.nextClearBit(station.firstPlace()) >= station.endPlace();
    }
}
