package org.reachline.states.markings;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Joins the fields of a packed marking into a few <i>levels</i>, no two of which have a bit in common. */
public final class FieldLevels {
    /** Neighbouring fields share a level up to this width. Finer levels cost more time for each marking. */
    private static final int LEVEL_BITS = 10;

    private FieldLevels() {}

    /** Orders the levels as {@link PackedRows} are sorted. They are joined from the low bits up, so that the last is a wide one. */
    public static PackedField[] of(List<PackedField> fields) {
        List<PackedField> levels = new ArrayList<>();
        List<PackedField> joined = new ArrayList<>();
        int low = 0;
        int end = 0;
        for (PackedField field : fields.stream()
                .filter(field -> field.width() > 0)
                .sorted(Comparator.comparingInt(PackedField::bit))
                .toList()) {
            if (field.bit() >= end) {
                if (end == low) {
                    low = field.bit();
                } else if (field.word() != low / Long.SIZE || field.bit() + field.width() - low > LEVEL_BITS) {
                    levels.add(join(joined, low, end));
                    joined = new ArrayList<>();
                    low = field.bit();
                }
                end = field.bit() + field.width();
            }
            joined.add(field);
        }
        levels.add(join(joined, low, end));
        levels.sort(Comparator.comparingInt(PackedField::word).thenComparingInt(field -> -field.bit()));
        List<PackedField> constant =
                fields.stream().filter(field -> field.width() == 0).toList();
        if (!constant.isEmpty()) {
            // A level's tokens are written for each of its values, so idle places must not share that of a counter.
            levels.addFirst(join(constant, 0, 0));
        }
        return levels.toArray(PackedField[]::new);
    }

    private static PackedField join(List<PackedField> fields, int low, int end) {
        int[] places = fields.stream()
                .flatMapToInt(field -> Arrays.stream(field.group().places()))
                .sorted()
                .distinct()
                .toArray();
        return new PackedField(low, end - low, new PlaceGroup(places, value -> {
            long[] sums = new long[places.length];
            for (PackedField field : fields) {
                long[] tokens = field.group().tokens().apply((value >>> (field.bit() - low)) & field.mask());
                for (int local = 0; local < tokens.length; local++) {
                    if (tokens[local] != 0) {
                        sums[Arrays.binarySearch(places, field.group().places()[local])] += tokens[local];
                    }
                }
            }
            return sums;
        }));
    }
}
