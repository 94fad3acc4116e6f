package org.reachline.cluster.schedule;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import org.reachline.cluster.policy.FailureBudget;

/**
 * The times that a job's driver broke down. Other work may be the cause, so the job is held to blame only if it keeps failing.
 */
final class DriverFailures {
    private final Set<String> nodes = new HashSet<>();
    private final FailureBudget budget = new FailureBudget();

    /** Records a failure on a node that still drives the job, and tells whether it may be tried again. One that is {@code forTrial} is left to the {@link HeapTrials}. */
    boolean add(ScheduledJob job, WorkerHost host, boolean forTrial, Fleet fleet, long nowMillis) {
        nodes.add(host.peer().name());
        if (forTrial) {
            WorkerHost largest = fleet.offCatalog(fleet.usable(nowMillis)).stream()
                    .max(Comparator.comparingLong(WorkerHost::memoryBytes)
                            .thenComparing(Placement.BEST_FIRST.reversed()))
                    .orElse(host);
            return fleet.heapTrials.excuse(job, host, largest, nowMillis);
        }
        boolean alone = host.driven.size() == 1 && host.attempts.isEmpty();
        return budget.spend(alone ? FailureBudget.Failure.DRIVER_ALONE : FailureBudget.Failure.DRIVER_CROWDED);
    }

    /** Puts first the nodes that it has not failed on, then those with the most memory for each job. */
    Comparator<WorkerHost> bestFirst() {
        return Comparator.<WorkerHost, Boolean>comparing(
                        host -> nodes.contains(host.peer().name()))
                .thenComparingLong(host -> -host.memoryBytes() / (1 + host.driven.size() + host.attempts.size()));
    }
}
