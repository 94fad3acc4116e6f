package org.reachline.states.zones;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A product (1 - q^m_1) ... (1 - q^m_d) of {@link PowerSums}. With q = e^t, the constant coefficient of q^c over it is a polynomial in c of
 * degree d. Those that stem from one empty product are used by one thread at a time.
 */
final class Denominator {
    /** Ascending. */
    private final IntArrayList weights;

    /** All that stem from the same empty product, by their weights. */
    private final Map<IntArrayList, Denominator> family;

    /** By the weight of a further factor. */
    private @Nullable Denominator[] products = {};

    /** By the index of a field, the coefficients from the highest down, as {@link PrimeField#evaluate} wants them. */
    private final List<long[]> polynomials = new ArrayList<>();

    private Denominator(IntArrayList weights, Map<IntArrayList, Denominator> family) {
        this.weights = weights;
        this.family = family;
    }

    static Denominator empty() {
        return new Denominator(new IntArrayList(), new HashMap<>());
    }

    Denominator times(int weight) {
        if (weight >= products.length) {
            products = Arrays.copyOf(products, weight + 1);
        }
        Denominator product = products[weight];
        if (product == null) {
            IntArrayList more = new IntArrayList(weights);
            more.add(weight);
            more.unstableSort(null);
            product = family.computeIfAbsent(more, _ -> new Denominator(more, family));
            products[weight] = product;
        }
        return product;
    }

    /** Returns the constant coefficient of q to an exponent over it. The fields are first used in the order of their indexes. */
    long valueOf(long exponent, int index, PrimeField field) {
        if (index == polynomials.size()) {
            polynomials.add(polynomialIn(field));
        }
        return field.evaluate(polynomials.get(index), exponent);
    }

    /** Each factor 1 / (1 - e^(mt)) is -1 / (mt) times the series of mt / (e^(mt) - 1). */
    private long[] polynomialIn(PrimeField field) {
        int degree = weights.size();
        long[] inverseFactorials = new long[degree + 2];
        inverseFactorials[0] = 1;
        for (int k = 1; k < inverseFactorials.length; k++) {
            inverseFactorials[k] = field.divide(inverseFactorials[k - 1], k);
        }
        long[] bernoulli = new long[degree + 1];
        bernoulli[0] = 1;
        for (int k = 1; k <= degree; k++) {
            for (int j = 0; j < k; j++) {
                bernoulli[k] =
                        field.plus(bernoulli[k], field.negate(field.times(bernoulli[j], inverseFactorials[k - j + 1])));
            }
        }
        long[] series = new long[degree + 1];
        series[0] = 1;
        for (int weight : weights) {
            long first = field.negate(field.divide(1, weight));
            for (int k = degree; k >= 0; k--) {
                long sum = 0;
                long power = first;
                for (int j = 0; j <= k; j++) {
                    sum = field.plus(sum, field.times(series[k - j], field.times(bernoulli[j], power)));
                    power = field.times(power, weight);
                }
                series[k] = sum;
            }
        }
        Arrays.setAll(series, k -> field.times(series[k], inverseFactorials[degree - k]));
        return field.prepare(series);
    }
}
