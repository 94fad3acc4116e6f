package org.reachline.schedule;

import org.reachline.task.Progress;

/**
 * One task, running or waiting, as the allocator sees it.
 *
 * @param owner whose share it counts against
 * @param needed whether some job cannot end without it; otherwise it is speculative
 * @param expectedMillis the processor time that a similar task took, or 0
 * @param progress what it has done so far, and the cores that it can use in the next seconds
 * @param leastCores the fewest cores that it may run on, apart from what its memory calls for
 * @param heldCores 0 while it waits
 * @param stateMillis for how long it has been running, or waiting
 * @param steadyMillis for how long it has held its present cores
 */
public record Demand(
        String owner,
        boolean needed,
        long expectedMillis,
        Progress progress,
        int leastCores,
        int heldCores,
        long stateMillis,
        long steadyMillis) {
    /** What a task of which nothing is known is taken to need. */
    private static final long LEAST_REMAINING_MILLIS = 300;

    /** Work done counts for less than all, since a task that has lasted is likely to be longer than was expected. */
    private static final double CREDIT = 0.6;

    /**
     * Guesses the processor time that is left. It falls until the expected time is used up, and from then on grows with
     * the time used. So a task that is unknown, or far longer than expected, doubles its share as its age doubles.
     */
    double remainingMillis() {
        long used = progress.cpuMillis();
        return Math.max(
                LEAST_REMAINING_MILLIS, Math.max(expectedMillis, used) - CREDIT * Math.min(expectedMillis, used));
    }

    /** Whether nothing tells of its end any more. */
    boolean overdue() {
        return progress.cpuMillis() > expectedMillis;
    }

    boolean running() {
        return heldCores > 0;
    }
}
