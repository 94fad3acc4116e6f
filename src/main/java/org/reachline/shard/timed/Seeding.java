package org.reachline.shard.timed;

import java.util.Arrays;
import java.util.List;
import org.reachline.model.State;
import org.reachline.shard.Partition;
import org.reachline.symbolic.marking.Regions;

/**
 * How many owners share a deep, narrow graph. Its search begins at many states side by side, and each owner keeps to its
 * regions. Callers do not change the arrays.
 *
 * @param seeds reachable states, so they cannot change a result
 * @param regions what groups the markings, in place of their timed places
 * @param weights by group of shards, in proportion to the work that is expected
 */
record Seeding(List<State> seeds, Regions regions, int[] weights, int usefulOwners) {
    /** A group that the walk has missed may still have some work. */
    private static final double LEAST_WEIGHT = 0.01;

    Partition partition() {
        double total = Arrays.stream(weights).sum() + LEAST_WEIGHT * weights.length;
        return new Partition(
                Arrays.stream(weights)
                        .mapToDouble(weight -> (weight + LEAST_WEIGHT) / total)
                        .toArray(),
                usefulOwners);
    }
}
