package org.reachline.compose;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;

/** The caller's hold on a composition. It is called about every millisecond, on the composing thread. */
@FunctionalInterface
public interface Budget {
    /**
     * Returns to let the work go on, or throws to end it.
     *
     * @param statesKnown how many states are known to be reachable so far, counting those passed while waiting; it
     *     rises in jumps
     */
    void poll(long statesKnown);

    /** Hears that the next polls tell of all states, and that only edges and paths are left to do. */
    default void allStatesKnown() {}

    /** Hears of the outcome so far, now and then, from when the counts are known. Claims are undecided in it until they are judged. */
    default void interim(Outcome outcome, List<ComponentUse> components) {}

    /** Hears, before each poll, which claim is being judged, if any. */
    default void judging(@Nullable ClaimAtHand claim) {}

    default ClaimSharing sharing() {
        return ClaimSharing.ALONE;
    }

    /** Hears that the search for some path has lacked memory, so that the answer may come without it. */
    default void lacksMemoryForPaths() {}

    /** Returns what an earlier composition of the same task has saved, if this one is to go on from that. */
    default Optional<SavedCount> savedCount() {
        return Optional.empty();
    }

    /** Whether it is time for {@link #saveCount}. It is asked far more often than the budget is polled. */
    default boolean wantsSavedCount() {
        return false;
    }

    /** Takes the count so far, which must be copied during this call. There is none if the copy would be too large. */
    default void saveCount(Supplier<Optional<SavedCount>> copy) {}

    /** Whether orders are tried before the work begins, which pays only on long tasks. No states are shown meanwhile. */
    default boolean seeksOrderFirst() {
        return false;
    }
}
