package org.reachline.model.task;

import java.util.List;
import org.reachline.model.Move;

/**
 * Limits the transitions that the traces of one search hold between them. A step can have thousands, so a limit on moves
 * does not limit memory. Not thread-safe.
 */
public final class FiringBudget {
    private long left = 2L * Witness.MAX_FIRINGS;

    /** Returns the most that the next trace may fire: half of what is left, so that narrow ones find room to the end. */
    public long room() {
        return left / 2;
    }

    /** Pays for a trace that has room, and returns whether it has. */
    public boolean admit(List<Move> moves) {
        long firings = Move.firings(moves);
        boolean fits = firings <= room();
        left -= fits ? firings : 0;
        return fits;
    }
}
