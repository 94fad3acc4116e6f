package org.reachline.cluster.schedule;

import java.util.Optional;
import org.reachline.task.Progress;

/** Guesses how many states an exploration has ahead of it, from how its frontier changes as its states grow. */
final class Outlook {
    /** Readings are compared across this much growth, which evens out the frontier's ripples. */
    private static final double STRIDE = 1.1;

    /** Similar tasks differ by about this factor. */
    private static final double LIKENESS = 1.2;

    private static final int WIDENING_FRACTION = 8;

    private final long resumedStates;
    private Optional<Progress> older = Optional.empty();
    private Progress newer = Progress.NONE;

    /** Up to {@code resumedStates}, progress only tells of reading a checkpoint and redoing lost work. */
    Outlook(long resumedStates) {
        this.resumedStates = resumedStates;
    }

    void see(Progress progress) {
        if (progress.states() > resumedStates && progress.states() > STRIDE * newer.states()) {
            older = Optional.of(newer).filter(reading -> reading.states() > 0 || resumedStates == 0);
            newer = progress;
        }
    }

    /** Whether the frontier is so much of the states that the graph must still be getting wider. */
    static boolean widening(Progress progress) {
        return WIDENING_FRACTION * progress.frontier() >= progress.states();
    }

    /**
     * Goes by a similar task until that is clearly passed, unless the frontier runs out sooner. Returns 0 while it
     * cannot tell.
     */
    long remainingStates(Progress now, long expectedStates) {
        long guess;
        if (now.states() < LIKENESS * expectedStates) {
            guess = Math.max(0, expectedStates - now.states());
        } else {
            guess = older.isEmpty() ? 0 : now.states() * (widening(now) ? 2 : 1);
        }
        double fall = older.map(then -> (double) (then.frontier() - now.frontier()) / (now.states() - then.states()))
                .orElse(0.0);
        return fall > 0 ? Math.min(guess, (long) (now.frontier() / fall)) : guess;
    }
}
