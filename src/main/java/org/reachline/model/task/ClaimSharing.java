package org.reachline.model.task;

import java.util.List;
import java.util.Optional;

/** How the judge of one run shares a task's claims with the other runs that work on the same task. Thread-safe. */
public interface ClaimSharing {
    ClaimSharing ALONE = new ClaimSharing() {};

    /** Whether another run has given the claim of this index its last verdict. The judge then leaves it as it is, perhaps undecided. */
    default boolean isSettled(int claim) {
        return false;
    }

    /** Returns another run's verdict that lacks only its trace. The judge then takes the claim up only among the traces. */
    default Optional<Verdict> untraced(int claim) {
        return Optional.empty();
    }

    /** Puts the properties, which come cheapest first, into this run's order, so that each run begins with other ones. */
    default <T> List<T> inOrder(List<T> properties) {
        return properties;
    }
}
