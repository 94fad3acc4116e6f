package org.reachline.compose.diagram;

import com.google.common.primitives.Ints;
import java.util.function.IntUnaryOperator;

/** A function from one level's values to another's, which works each out once. Not thread-safe. */
public final class ValueMap implements IntUnaryOperator {
    private final IntUnaryOperator function;
    /** One more than each value's result, and 0 where that is not yet known. */
    private int[] known = new int[0];

    public ValueMap(IntUnaryOperator function) {
        this.function = function;
    }

    @Override
    public int applyAsInt(int value) {
        known = Ints.ensureCapacity(known, value + 1, value);
        if (known[value] == 0) {
            known[value] = 1 + function.applyAsInt(value);
        }
        return known[value] - 1;
    }
}
