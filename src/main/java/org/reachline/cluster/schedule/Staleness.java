package org.reachline.cluster.schedule;

import com.google.common.primitives.Longs;
import org.reachline.model.task.Progress;

/**
 * Says for how long a run may work in vain before it comes after its owner's untried work. The deciders go by their own processor time. A count goes
 * by that of its whole job, so that a revision does not get a new first turn with each of its tasks. See {@code journal/all-work-takes-turns.md}.
 */
final class Staleness {
    /** The proofs of a large line find a verdict at least every 3 s. */
    private static final long PATIENCE_FOR_PROOFS_MILLIS = 3_000;

    /** Proofs are mostly parked, and so lose nothing by short turns. */
    private static final int GROWTH_FOR_PROOFS = 2;

    /** A count may lose its turn's work. All its earlier turns then come to a third of its last. */
    private static final int GROWTH_FOR_COUNTS = 4;

    /** With {@code --verdicts-only}, a count mostly follows proofs that have failed, and is hopeless. */
    private static final long PATIENCE_FOR_VERDICTS_MILLIS = 5_000;

    /** A count shows nothing until it ends, and most end within this. */
    private static final long PATIENCE_FOR_COUNTS_MILLIS = 60_000;

    /** Edits of one line differ by about this factor. */
    private static final int FORECAST_TOLERANCE = 3;

    private Staleness() {}

    static int of(Run run) {
        AwaitedTask task = run.task;
        if (task.spec.decides()) {
            // A faulty model is promised a minute for its other verdicts, and then ends.
            boolean endsSoon = task.waiters.stream().anyMatch(ScheduledJob::isFaulty);
            return task.deciding.staleness(
                    endsSoon ? ScheduledJob.FAULTY_MODEL_MILLIS : PATIENCE_FOR_PROOFS_MILLIS, GROWTH_FOR_PROOFS);
        }
        int least = Integer.MAX_VALUE;
        for (ScheduledJob job : task.waiters) {
            least = Math.min(least, job.counting.staleness(patienceMillis(run, job), GROWTH_FOR_COUNTS));
        }
        return least;
    }

    private static long patienceMillis(Run run, ScheduledJob job) {
        long foreseenMillis = FORECAST_TOLERANCE
                * Math.max(
                        run.task.estimate(false).cpuMillis(),
                        run.task.estimate(true).cpuMillis());
        if (run.history.progress().phase().compareTo(Progress.Phase.SEARCHING) > 0) {
            // No checkpoint holds this work, nor the end of the search before it.
            return Longs.max(PATIENCE_FOR_COUNTS_MILLIS, foreseenMillis, job.counting.fruitfulMillis());
        }
        return Math.max(
                foreseenMillis,
                job.entry.job().options().verdictsOnly() ? PATIENCE_FOR_VERDICTS_MILLIS : PATIENCE_FOR_COUNTS_MILLIS);
    }
}
