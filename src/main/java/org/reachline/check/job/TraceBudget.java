package org.reachline.check.job;

import org.reachline.task.FiringBudget;
import org.reachline.task.Witness;

/** Limits the moves that one job holds in its witnesses, however many tasks it has. Not thread-safe. */
final class TraceBudget {
    private final FiringBudget firings = new FiringBudget();
    private long movesLeft;

    /** No trace of more than {@code mostMoves} is admitted. */
    TraceBudget(int mostMoves) {
        movesLeft = 2L * mostMoves;
    }

    /** Leaves a trace out if it needs more than half of what is left, so that short ones find room to the end. */
    Witness admit(Witness witness) {
        if (witness.moves().size() > movesLeft / 2 || !firings.admit(witness.moves())) {
            return witness.withoutMoves();
        }
        movesLeft -= witness.moves().size();
        return witness;
    }
}
