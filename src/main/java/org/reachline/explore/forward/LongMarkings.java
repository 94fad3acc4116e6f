package org.reachline.explore.forward;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.states.markings.PackedField;
import org.reachline.states.markings.PlaceGroup;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.MarkingField;

/** Shows a codec's markings as the longs and fields that diagrams and parts take. One thread uses it at a time. */
final class LongMarkings {
    private final MarkingCodec codec;
    private final long[] marking;

    LongMarkings(MarkingCodec codec) {
        this.codec = codec;
        marking = new long[Math.ceilDiv(codec.words(), 2)];
    }

    int words() {
        return marking.length;
    }

    /** Returns the marking that begins at {@code at}, in an array that is used again. */
    long[] of(int[] markings, int at) {
        Arrays.fill(marking, 0);
        for (int word = 0; word < codec.words(); word++) {
            marking[word / 2] |= Integer.toUnsignedLong(markings[at + word]) << (word % 2 * Integer.SIZE);
        }
        return marking;
    }

    List<PackedField> fieldsOf(int configuration) {
        return Arrays.stream(codec.fields(configuration).all())
                .map(field -> new PackedField(
                        field.word * Integer.SIZE + field.shift,
                        Integer.bitCount(field.mask),
                        new PlaceGroup(field.places, value -> tokensOf(field, value))))
                .toList();
    }

    private static long[] tokensOf(MarkingField field, int value) {
        return IntStream.range(0, field.places.length)
                .mapToLong(index -> field.tokens(value, index))
                .toArray();
    }
}
