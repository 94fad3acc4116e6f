package org.reachline.states.part;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.states.markings.PackedField;
import org.reachline.states.markings.PlaceGroup;

/** Makes parts for states that are known without a search. */
public final class LoneStates {
    private LoneStates() {}

    /** Returns the part of one marking whose clocks are all 0. {@code stops} has the value at which each place's clock stops. */
    public static PackedPart partOf(int[] marking, long[] stops) {
        int[] places = IntStream.range(0, marking.length).toArray();
        int[] timed = Arrays.stream(places).filter(place -> stops[place] > 0).toArray();
        PlaceGroup all = new PlaceGroup(
                places, _ -> Arrays.stream(marking).asLongStream().toArray());
        return requireNonNull(Iterators.getOnlyElement(new GraphPartCutter(
                cutter -> {
                    cutter.add(0, new long[1], 0);
                    return false;
                },
                ClockDiagrams.allZero((int)
                        Arrays.stream(timed).filter(place -> marking[place] > 0).count()),
                _ -> List.of(new PackedField(0, 0, all)),
                _ -> timed,
                Integer.MAX_VALUE)));
    }
}
