package org.reachline.testing;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.states.markings.PackedField;
import org.reachline.states.markings.PlaceGroup;

/** Packs each place into a long of its own. */
public final class PlainFields {
    private PlainFields() {}

    public static List<PackedField> of(int places) {
        return IntStream.range(0, places)
                .mapToObj(place ->
                        new PackedField(place * Long.SIZE, Integer.SIZE - 1, new PlaceGroup(new int[] {place}, value ->
                                new long[] {value})))
                .toList();
    }

    public static long[] pack(int[] tokens) {
        return Arrays.stream(tokens).asLongStream().toArray();
    }
}
