package org.reachline.check.job;

import org.reachline.task.Witness;

/** Limits the moves that one job holds in its witnesses, however many tasks it has. Not thread-safe. */
final class TraceBudget {
    private long movesLeft = 2L * Witness.MAX_MOVES;

    /** Leaves a trace out if it needs more than half of what is left, so that short ones find room to the end. */
    Witness admit(Witness witness) {
        if (witness.moves().size() > movesLeft / 2) {
            return Witness.withoutTrace(witness.goal(), witness.entry());
        }
        movesLeft -= witness.moves().size();
        return witness;
    }
}
