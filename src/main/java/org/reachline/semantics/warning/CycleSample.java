package org.reachline.semantics.warning;

import java.util.List;
import java.util.Optional;

/** Looks in a sample of the reachable states for what the structure of a net leaves open. */
@FunctionalInterface
public interface CycleSample {
    /**
     * Returns the transitions of one cycle that takes no time in an entered configuration, if the sample has one. The
     * list is empty if the cycle is known only to exist.
     */
    Optional<List<Integer>> cycleIn(int configuration);

    /** Whether the user should hear that a configuration may have such a cycle, though the sample has none. */
    default boolean leavesDoubt(int configuration) {
        return false;
    }
}
