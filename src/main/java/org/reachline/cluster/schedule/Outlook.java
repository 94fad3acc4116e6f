package org.reachline.cluster.schedule;

import java.util.Optional;
import org.reachline.task.Progress;

/** Guesses how many states an exploration has ahead of it, from how its frontier changes as its states grow. */
final class Outlook {
    /** Readings are compared across this much growth, which evens out the frontier's ripples. */
    private static final double STRIDE = 1.1;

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

    /** Returns 0 while it cannot tell. A frontier that is not falling is taken to have twice its states ahead of it. */
    long remainingStates(Progress now) {
        return older.map(then -> {
                    double fall = (double) (then.frontier() - now.frontier()) / (now.states() - then.states());
                    return (long) Math.min(2.0 * now.states(), fall > 0 ? now.frontier() / fall : Double.MAX_VALUE);
                })
                .orElse(0L);
    }
}
