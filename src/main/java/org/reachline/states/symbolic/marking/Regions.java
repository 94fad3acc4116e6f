package org.reachline.states.symbolic.marking;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/**
 * Divides a task's markings into regions that few steps leave. A marking's region is a sum over its places, of the tokens
 * times a weight, and of their high bits times a random one. Any numbers give a valid division, and a {@link RegionFinder}
 * chooses good ones. Callers do not change the arrays.
 *
 * @param weights by {@link PlaceOrder#classOf class of places}. They are fractions of 2^64, so the sum is taken modulo 1. Its
 *     low bits hold only errors of rounding.
 * @param shifts by class, how many low bits of the tokens are left out of the second term
 * @param sums some of those sums, whose regions have {@code names} in their place. Several may share one.
 */
public record Regions(long[] weights, int[] shifts, int[] sums, int[] names) {
    private static final int ROUNDED_BITS = 40;

    public Regions named(int[] newSums, int[] newNames) {
        return new Regions(weights, shifts, newSums, newNames);
    }

    /** Computes the regions of one configuration's packed markings. Immutable. */
    final class Sum {
        private final Int2IntOpenHashMap nameOfSum = new Int2IntOpenHashMap(sums, names, Hash.VERY_FAST_LOAD_FACTOR);
        private final Term[] counters;
        private final MarkingField[] listed;
        private final long[][] termsOfListed;

        private record Term(int word, int firstBit, int mask, long weight, int shift, long highWeight) {}

        Sum(Fields fields, PlaceOrder order, int configuration) {
            counters = Arrays.stream(fields.counters())
                    .map(counter -> {
                        int placeClass = order.classOf(configuration, counter.places[0]);
                        return new Term(
                                counter.word,
                                counter.shift,
                                counter.mask,
                                weights[placeClass],
                                shifts[placeClass],
                                HashCommon.murmurHash3(placeClass + 1L));
                    })
                    .toArray(Term[]::new);
            listed = Arrays.stream(fields.all())
                    .filter(field -> !field.isCounter())
                    .toArray(MarkingField[]::new);
            termsOfListed = Arrays.stream(listed)
                    .map(field -> field.tabulate(value -> {
                        long term = 0;
                        for (int index = 0; index < field.places.length; index++) {
                            term += weights[order.classOf(configuration, field.places[index])]
                                    * field.tokens(value, index);
                        }
                        return term;
                    }))
                    .toArray(long[][]::new);
        }

        /** The marking's words begin at {@code at}. */
        int of(int[] markings, int at) {
            long sum = 1L << (ROUNDED_BITS - 1);
            for (Term term : counters) {
                int tokens = markings[at + term.word] >>> term.firstBit & term.mask;
                sum += tokens * term.weight + (tokens >>> term.shift) * term.highWeight;
            }
            for (int index = 0; index < listed.length; index++) {
                sum += termsOfListed[index][listed[index].valueIn(markings, at)];
            }
            int rounded = (int) (sum >>> ROUNDED_BITS);
            return nameOfSum.getOrDefault(rounded, rounded);
        }
    }
}
