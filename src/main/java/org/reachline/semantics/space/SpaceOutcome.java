package org.reachline.semantics.space;

import java.util.Optional;
import java.util.function.IntConsumer;

/** What came of building a space under a limit: the complete space, or the knowledge that it is too large. */
record SpaceOutcome(int maxStates, Optional<Space> space) {
    private static final int MOVES_PER_STATE = 16;

    static SpaceOutcome of(Component component, int maxStates, IntConsumer progress) {
        try {
            return new SpaceOutcome(
                    maxStates,
                    Optional.of(new GrowingSpace(component).complete(maxStates, maxMoves(maxStates), progress)));
        } catch (SpaceLimitException _) {
            return new SpaceOutcome(maxStates, Optional.empty());
        }
    }

    boolean settles(int limit) {
        return space.isPresent() || limit <= maxStates;
    }

    /** Returns what a fresh survey under this limit would find, so that no caller's choices depend on the store. */
    Optional<Space> within(int limit) {
        return space.filter(found -> found.size() <= limit
                && found.moves().stream().mapToLong(moves -> moves.length / 2).sum() <= maxMoves(limit));
    }

    private static long maxMoves(int maxStates) {
        return (long) maxStates * MOVES_PER_STATE;
    }
}
