package org.reachline.proof.cover;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.reachline.model.Transition.Take;

/** The places of a cover that have a clock. A place has one in all modes if it needs it in any, since a switch may keep it. Immutable. */
final class ClockPlaces {
    final int[] places;
    /** By place, the value from which nothing tells its clock's values apart. */
    final int[] stops;
    /** The places with a window that does not begin at 0. */
    final BitSet opensLate = new BitSet();
    /** The stop of an observer's clock. */
    final int horizon;

    ClockPlaces(CoverNet net, long leastHorizon) {
        stops = new int[net.placeCount()];
        for (CoverMode mode : net.modes()) {
            mode.caps().forEach((place, cap) -> raise(place, cap + 1L));
            mode.transitions().forEach(transition -> transition.takes().forEach(this::add));
        }
        places = IntStream.range(0, stops.length)
                .filter(place -> stops[place] > 0)
                .toArray();
        long twiceAllTimers = 2 * Arrays.stream(stops).asLongStream().sum() + 1;
        horizon = (int) Math.min(Math.max(leastHorizon, twiceAllTimers), CoverNet.LONGEST_TIME);
    }

    private void add(Take take) {
        raise(take.place(), take.hasDeadline() ? take.latest() + 1 : take.earliest());
        if (take.earliest() > 0) {
            opensLate.set(take.place());
        }
    }

    private void raise(int place, long stop) {
        if (stop > CoverNet.LONGEST_TIME) {
            throw CoverSearch.tooLarge();
        }
        stops[place] = Math.max(stops[place], (int) stop);
    }
}
