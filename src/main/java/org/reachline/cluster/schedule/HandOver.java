package org.reachline.cluster.schedule;

import org.reachline.model.task.Progress;

/**
 * What it costs a search to let members go. All its owners stand still while one goes through its states and sends them away, which
 * takes about half as long as it took to find them. Most reasons to leave pass sooner, so the search first bears them for as long as the
 * hand-over would take. See {@code journal/a-slow-machine.md}.
 */
final class HandOver {
    private static final long BYTES_PER_MILLI = 40_000;

    /** A shorter hand-over costs less than two tasks on one core do. */
    private static final long LEAST_MILLIS_TO_PUT_OFF = 2_000;

    /** A group may owe others one in so many of its cores. Those tasks share a core with it meanwhile. */
    private static final int CORES_PER_OWED_CORE = 5;

    /** Cores that were not asked for during a longer time were not owed. */
    private static final long LONGEST_GAP_MILLIS = 1_000;

    private long owedMillis;
    private long askedAtMillis;

    /** Returns for how long a search stands still if a member of the usual speed leaves it. One that goes on after a fault has yet to show its states. */
    static long millisOf(Attempt attempt) {
        long bytes = attempt.progress.phase() == Progress.Phase.SEARCHING
                ? attempt.progress.memoryBytes()
                : isResuming(attempt)
                        ? Math.max(
                                attempt.progress.memoryBytes(),
                                attempt.run.history.progress().memoryBytes())
                        : 0;
        return bytes / attempt.cores() / BYTES_PER_MILLI;
    }

    /** Whether it is getting its states back. A change of its group would only take effect afterwards. */
    static boolean isResuming(Attempt attempt) {
        return attempt.progress.phase() == Progress.Phase.RESTORING
                || (attempt.progress.phase() == Progress.Phase.PREPARING
                        && attempt.run.retries.any()
                        && !attempt.run.composes());
    }

    /** Notes that an attempt should shrink to so many cores, and tells whether it is to do so now. */
    boolean isDue(Attempt attempt, int cores, long nowMillis) {
        long gapMillis = nowMillis - askedAtMillis;
        owedMillis += gapMillis <= LONGEST_GAP_MILLIS ? gapMillis : 0;
        askedAtMillis = nowMillis;
        long millis = millisOf(attempt);
        boolean due = millis < LEAST_MILLIS_TO_PUT_OFF
                || (attempt.cores() - cores) * CORES_PER_OWED_CORE > attempt.cores()
                || owedMillis >= millis;
        owedMillis = due ? 0 : owedMillis;
        return due;
    }
}
