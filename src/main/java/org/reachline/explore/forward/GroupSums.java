package org.reachline.explore.forward;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.reachline.explore.tables.ShardFunction;

/** An exact sum of natural numbers for each group of shards. It takes no room until one is added. One thread uses it at a time. */
final class GroupSums {
    private long[] small = {};

    /** By group, what no longer fitted into a long. */
    private final Map<Integer, BigInteger> carried = new HashMap<>();

    void add(int group, long number) {
        if (small.length == 0) {
            small = new long[ShardFunction.GROUPS];
        }
        if (small[group] + number < 0) {
            carried.merge(group, BigInteger.valueOf(number), BigInteger::add);
        } else {
            small[group] += number;
        }
    }

    void add(int group, BigInteger number) {
        if (number.bitLength() < Long.SIZE) {
            add(group, number.longValue());
        } else {
            carried.merge(group, number, BigInteger::add);
        }
    }

    BigInteger of(int group) {
        return BigInteger.valueOf(small.length == 0 ? 0 : small[group])
                .add(carried.getOrDefault(group, BigInteger.ZERO));
    }

    BigInteger total() {
        return Stream.concat(
                        Arrays.stream(small).filter(sum -> sum > 0).mapToObj(BigInteger::valueOf),
                        carried.values().stream())
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    void forget(int group) {
        if (small.length > 0) {
            small[group] = 0;
        }
        carried.remove(group);
    }

    /** Adds another's sums, which then begin anew. */
    void takeAll(GroupSums other) {
        for (int group = 0; group < other.small.length; group++) {
            add(group, other.small[group]);
        }
        other.carried.forEach(this::add);
        Arrays.fill(other.small, 0);
        other.carried.clear();
    }
}
