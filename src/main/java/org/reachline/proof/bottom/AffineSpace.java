package org.reachline.proof.bottom;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * The least affine space with some markings and some directions, and the linear equations that hold in it. Vectors are sparse, and have one more
 * coordinate than there are places: 1 in a marking, 0 in a direction, and the constant in an equation. Each equation's product with each member is 0.
 * Its methods throw {@link ArithmeticException} if a number outgrows a long. Not thread-safe.
 */
final class AffineSpace {
    /** The index of the further coordinate. */
    static final int CONSTANT = -1;

    /** For a short equation or member. Longer ones are paid for as they grow. */
    private static final int BYTES_PER_PLACE = 200;

    private static final int BYTES_PER_COORDINATE = 24;
    private static final int PRODUCTS_PER_WORK = 8;

    /** They span it. */
    final List<Int2LongMap> members = new ArrayList<>();

    private final List<Int2LongMap> equations = new ArrayList<>();
    private final SolverMeter meter;

    /** Begins with one marking. */
    AffineSpace(List<Integer> tokens, SolverMeter meter) {
        this.meter = meter;
        meter.keep((long) BYTES_PER_PLACE * tokens.size());
        Int2LongMap marking = new Int2LongOpenHashMap();
        marking.put(CONSTANT, 1);
        for (int place = 0; place < tokens.size(); place++) {
            equations.add(having(place, tokens.get(place)));
            if (tokens.get(place) != 0) {
                marking.put(place, (long) tokens.get(place));
            }
        }
        members.add(marking);
    }

    /** Returns the equation that a place has so many tokens. */
    static Int2LongMap having(int place, long tokens) {
        Int2LongMap equation = new Int2LongOpenHashMap(2);
        equation.put(place, 1);
        if (tokens != 0) {
            equation.put(CONSTANT, -tokens);
        }
        return equation;
    }

    /** Returns whether it has grown. */
    boolean add(Int2LongMap vector) {
        return cut(equations, vector) && members.add(vector);
    }

    /** Changes some vectors so that they span just that part of their span whose product with another is 0. Returns whether that is less. */
    boolean cut(List<Int2LongMap> basis, Int2LongMap other) {
        meter.spend(basis.stream()
                        .mapToLong(own -> Math.min(own.size(), other.size()))
                        .sum()
                / PRODUCTS_PER_WORK);
        long[] products = basis.stream().mapToLong(own -> product(own, other)).toArray();
        int pivot = -1;
        for (int index = 0; index < products.length; index++) {
            if (products[index] != 0
                    && (pivot < 0 || basis.get(index).size() < basis.get(pivot).size())) {
                pivot = index;
            }
        }
        if (pivot < 0) {
            return false;
        }
        for (int index = 0; index < products.length; index++) {
            if (products[index] != 0 && index != pivot) {
                Int2LongMap sum = combine(basis.get(index), products[pivot], basis.get(pivot), -products[index]);
                meter.keep((long) BYTES_PER_COORDINATE
                        * (sum.size() - basis.set(index, sum).size()));
            }
        }
        meter.keep((long) -BYTES_PER_COORDINATE * basis.remove(pivot).size());
        return true;
    }

    /** Returns equations with few places each. Which ones elimination leaves depends on the order of the members. */
    List<Int2LongMap> shortEquations() {
        for (boolean shrinking = true; shrinking; ) {
            shrinking = false;
            for (int index = 0; index < equations.size(); index++) {
                meter.spend(equations.size());
                for (int other = 0; other < equations.size(); other++) {
                    shrinking |= other != index && shorten(index, equations.get(other));
                }
            }
        }
        return List.copyOf(equations);
    }

    private boolean shorten(int index, Int2LongMap other) {
        Int2LongMap own = equations.get(index);
        for (int place : other.keySet()) {
            if (place != CONSTANT && own.containsKey(place)) {
                Int2LongMap sum = combine(own, other.get(place), other, -own.get(place));
                if (placesIn(sum) < placesIn(own)) {
                    equations.set(index, sum);
                    return true;
                }
            }
        }
        return false;
    }

    private static int placesIn(Int2LongMap vector) {
        return vector.size() - (vector.containsKey(CONSTANT) ? 1 : 0);
    }

    private static long product(Int2LongMap one, Int2LongMap other) {
        if (one.size() > other.size()) {
            return product(other, one);
        }
        long sum = 0;
        for (Int2LongMap.Entry entry : Int2LongMaps.fastIterable(one)) {
            sum = Math.addExact(sum, Math.multiplyExact(entry.getLongValue(), other.get(entry.getIntKey())));
        }
        return sum;
    }

    /** Returns a sum of multiples of two vectors, divided by the greatest common divisor of its coordinates. */
    private Int2LongMap combine(Int2LongMap one, long times, Int2LongMap other, long otherTimes) {
        meter.spend(one.size() + other.size());
        Int2LongMap sum = new Int2LongOpenHashMap(one);
        sum.replaceAll((_, value) -> Math.multiplyExact(value, times));
        for (int place : other.keySet()) {
            sum.put(place, Math.addExact(sum.get(place), Math.multiplyExact(other.get(place), otherTimes)));
        }
        sum.values().removeIf((long value) -> value == 0);
        long divisor = sum.values().longStream().map(Math::absExact).reduce(0, LongMath::gcd);
        if (divisor > 1) {
            sum.replaceAll((_, value) -> value / divisor);
        }
        return sum;
    }
}
