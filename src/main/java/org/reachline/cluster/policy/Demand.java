package org.reachline.cluster.policy;

import java.util.Collection;
import org.reachline.model.task.Progress;

/**
 * One task, running or waiting, as the allocator sees it.
 *
 * @param owner whose share it counts against
 * @param jobs those that wait for it, told apart by their identity. With none, it is a job of its own.
 * @param needed whether some job cannot end without it; otherwise it is speculative
 * @param progress what it has done so far, the cores that it can use well in the next seconds, and its memory
 * @param leastCores the fewest cores that it may run on, apart from what its memory calls for
 * @param heldCores 0 while it waits
 * @param lostCores while it waits, those that it held until its attempt failed; otherwise 0
 * @param stateMillis for how long it has been running, or waiting
 * @param steadyMillis for how long it has held its present cores
 * @param staleness 0 if it is untried or has lately gained something, and the higher the longer it has worked in vain. It yields to its owner's tasks that are less stale.
 */
public record Demand(
        String owner,
        Collection<?> jobs,
        boolean needed,
        Outlook outlook,
        Progress progress,
        int leastCores,
        int heldCores,
        int lostCores,
        long stateMillis,
        long steadyMillis,
        TaskTurn turn,
        int staleness) {
    /** Returns the fewest cores that it can run on. */
    public int coresForMemory(Capacity capacity) {
        long cores = (long) Math.ceil(progress.memoryBytes() / (Progress.MEMORY_FILL * capacity.bytesPerCore()));
        return Math.clamp(Math.max(cores, leastCores), 1, capacity.cores());
    }

    boolean running() {
        return heldCores > 0;
    }
}
