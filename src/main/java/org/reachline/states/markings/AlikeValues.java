package org.reachline.states.markings;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Tells which values of a level give some of its places the same tokens, so that a formula is filled in once for all of them. A sum
 * leaves as many formulas as it has values, and all share one of these. Not thread-safe.
 */
public final class AlikeValues {
    private static final int BYTES_PER_ENTRY = 96;

    private final Map<LongList, Integer> firstValues = new HashMap<>();
    private final LongConsumer memory;

    /** {@code memory} hears of the bytes that it takes, and may throw. */
    public AlikeValues(LongConsumer memory) {
        this.memory = memory;
    }

    /** Returns the first value that came with the same tokens, which must not be changed. */
    public int firstLike(int value, long[] tokens) {
        return firstValues.computeIfAbsent(LongArrayList.wrap(tokens), _ -> {
            memory.accept(BYTES_PER_ENTRY + (long) Long.BYTES * tokens.length);
            return value;
        });
    }
}
