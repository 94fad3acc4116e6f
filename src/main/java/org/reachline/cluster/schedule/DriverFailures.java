package org.reachline.cluster.schedule;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/**
 * The times that a job's driver broke down, usually because its node's heap was full. Other work may have filled it, so
 * the job is held to blame only if it keeps failing.
 */
final class DriverFailures {
    private static final int MOST_ALONE = 2;
    private static final int MOST = 5;

    private final Set<String> nodes = new HashSet<>();
    private int alone;
    private int all;

    /** Records a failure on a node that still drives the job, and tells whether it may be tried again. */
    boolean add(WorkerHost host) {
        nodes.add(host.peer().name());
        if (host.driven.size() == 1 && host.attempts.isEmpty()) {
            alone++;
        }
        return ++all < MOST && alone < MOST_ALONE;
    }

    /** Puts first the nodes that it has not failed on, then those with the most memory for each job. */
    Comparator<WorkerHost> bestFirst() {
        return Comparator.<WorkerHost, Boolean>comparing(
                        host -> nodes.contains(host.peer().name()))
                .thenComparingLong(host -> -host.memoryBytes() / (1 + host.driven.size() + host.attempts.size()));
    }
}
