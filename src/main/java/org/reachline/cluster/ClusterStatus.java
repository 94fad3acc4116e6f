package org.reachline.cluster;

import java.util.List;
import org.reachline.task.Progress;
import org.reachline.transport.Peer;

/**
 * The nodes that the leader hears, and the work in hand.
 *
 * @param catalog the names of the catalog's members, up or down
 * @param progress the sum over the running tasks
 */
public record ClusterStatus(
        String leader, List<String> catalog, List<NodeStatus> nodes, Backlog backlog, Progress progress) {
    /** A node and its load. Its threads may be overbooked for short tasks. */
    public record NodeStatus(
            Peer peer, int threads, int busyThreads, long memoryBytes, long usedMemoryBytes, long freeDiskBytes) {}

    /** How many jobs and tasks are at each stage. Ended jobs count for as long as they are kept. */
    public record Backlog(int queuedJobs, int runningJobs, int endedJobs, int queuedTasks, int runningTasks) {}
}
