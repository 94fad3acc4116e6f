package org.reachline.schedule;

import org.reachline.task.Progress;

/**
 * One task, running or waiting, as the allocator sees it.
 *
 * @param owner whose share it counts against
 * @param needed whether some job cannot end without it; otherwise it is speculative
 * @param expectedMillis the processor time that a similar task took, or 0
 * @param progress what it has done so far, the cores that it can use well in the next seconds, and its memory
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
    /** A group grows once its fullest member is this full, which leaves time for the move. */
    private static final double MEMORY_FILL = 0.7;

    /** What a task of which nothing is known is taken to need. */
    private static final long LEAST_REMAINING_MILLIS = 300;

    /** Work done counts for less than all, since a task that has lasted is likely to be longer than was expected. */
    private static final double CREDIT = 0.6;

    /** A task that has overrun is taken to need this many times the overrun again. */
    private static final int OVERRUN_FACTOR = 4;

    /** A search that can use n cores is taken to need n² times this, since a wide graph is also a deep one. */
    private static final double MILLIS_PER_SQUARED_CORE = 30;

    /** But no more than this many times what it has taken so far. */
    private static final int MOST_FACTOR_BY_WIDTH = 100;

    /**
     * Guesses the processor time that is left. It falls until the expected time is used up, and from then on grows with
     * the overrun. So a task that is unknown, or far longer than expected, doubles its share as its age doubles. A wide
     * search shows itself to be large sooner than that.
     */
    double remainingMillis(int usefulCores) {
        long used = progress.cpuMillis();
        double byTime = Math.max(
                expectedMillis - CREDIT * Math.min(expectedMillis, used),
                (double) OVERRUN_FACTOR * (used - expectedMillis));
        double byWidth = progress.phase() == Progress.Phase.SEARCHING
                ? Math.min(MILLIS_PER_SQUARED_CORE * usefulCores * usefulCores, (double) MOST_FACTOR_BY_WIDTH * used)
                : 0;
        return Math.max(LEAST_REMAINING_MILLIS, Math.max(byTime, byWidth));
    }

    /** Returns the fewest cores that it can run on. */
    public int coresForMemory(Capacity capacity) {
        long cores = (long) Math.ceil(progress.memoryBytes() / (MEMORY_FILL * capacity.bytesPerCore()));
        return Math.clamp(Math.max(cores, leastCores), 1, capacity.cores());
    }

    boolean running() {
        return heldCores > 0;
    }
}
