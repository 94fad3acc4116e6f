package org.reachline.states.symbolic.marking;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some bits within one word of a packed marking. They hold either the number of a component's local state, or the tokens
 * of one place. Such a <i>counter</i> has one more bit above it, which a step sets if the tokens do not fit. Immutable.
 */
public final class MarkingField {
    /** Counts from 0 within its configuration. */
    public final int index;

    public final int word;
    public final int shift;
    public final int mask;

    /** Callers do not change the array. */
    public final int[] places;

    private final @Nullable LocalStates states;

    MarkingField(int index, int bit, int width, int[] places, @Nullable LocalStates states) {
        this.index = index;
        this.places = places;
        this.states = states;
        word = bit / Integer.SIZE;
        shift = bit % Integer.SIZE;
        mask = (int) ((1L << width) - 1);
    }

    public boolean isCounter() {
        return states == null;
    }

    /** The marking's words begin at {@code at}. */
    public int valueIn(int[] markings, int at) {
        return markings[at + word] >>> shift & mask;
    }

    /** Returns the tokens of the place with an index in {@link #places}. */
    public int tokens(int value, int placeIndex) {
        return states == null ? value : states.get(value)[placeIndex];
    }

    /** Returns the value for the tokens of each place, which fit. */
    public int valueOf(IntUnaryOperator tokens) {
        int[] own = new int[places.length];
        Arrays.setAll(own, index -> tokens.applyAsInt(places[index]));
        int value = states == null ? own[0] : states.numberOf(own);
        checkState(value >= 0 && value <= mask, "a marking does not fit its fields");
        return value;
    }

    /** Returns a counter's spare bit, within its word. */
    public int overflowBit() {
        return states == null ? (mask + 1) << shift : 0;
    }

    /** Returns, for each local state, a function of its number. */
    long[] tabulate(IntToLongFunction ofValue) {
        return IntStream.range(0, states == null ? 2 : states.size())
                .mapToLong(ofValue)
                .toArray();
    }

    /** Returns a number that stands for the fact that this field has a value. */
    public long hashOf(int value) {
        return HashCommon.murmurHash3((long) value << Integer.SIZE | index + 1);
    }

    /** Returns by how many tokens two values differ. */
    public long distance(int one, int other) {
        long distance = 0;
        for (int place = 0; one != other && place < places.length; place++) {
            distance += Math.abs(tokens(one, place) - tokens(other, place));
        }
        return distance;
    }
}
