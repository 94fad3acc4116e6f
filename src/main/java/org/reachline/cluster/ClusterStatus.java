package org.reachline.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Peer;

/**
 * The nodes that the leader hears, and the work in hand.
 *
 * @param catalog the names of the catalog's members, up or down
 * @param down those of them that the leader does not hear at their addresses
 * @param broken those that are down though their nodes work, as when they cannot open their copies
 * @param progress the sum over the running tasks
 * @param leftovers the unused copies of the catalog that nodes still hold
 */
public record ClusterStatus(
        String leader,
        List<String> catalog,
        List<String> down,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> broken,
        List<NodeStatus> nodes,
        List<LostNode> lost,
        Backlog backlog,
        Progress progress,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Leftover> leftovers) {
    public ClusterStatus {
        down = Objects.requireNonNullElse(down, List.of());
        broken = Objects.requireNonNullElse(broken, List.of());
        leftovers = Objects.requireNonNullElse(leftovers, List.of());
    }

    /** Whether all jobs would wait for ever if the nodes of these names were drained too. */
    public static boolean worksOnlyOn(Collection<String> names, List<NodeStatus> nodes) {
        List<String> working = nodes.stream()
                .filter(node -> !node.draining())
                .map(node -> node.peer().name())
                .toList();
        return !working.isEmpty() && names.containsAll(working);
    }

    /**
     * A node and its load. Short tasks may share a thread, which still counts as one.
     *
     * @param speedPercent of the median node's speed
     * @param slow whether it is so slow that it gets only work that the others cannot hold
     * @param draining whether it is drained or being stopped, and so gets no work
     */
    public record NodeStatus(
            Peer peer,
            String release,
            int threads,
            int busyThreads,
            long memoryBytes,
            long usedMemoryBytes,
            long freeDiskBytes,
            int speedPercent,
            boolean slow,
            boolean draining) {
        public NodeStatus {
            busyThreads = Math.min(busyThreads, threads);
        }

        /** Counts the threads that have work or may get some. */
        public int workingThreads() {
            return draining ? busyThreads : threads;
        }
    }

    /**
     * A node that has gone within the last day without being drained, and that has not come back.
     *
     * @param stopped whether it had said that its process was told to end
     */
    public record LostNode(
            Peer peer,
            long lostMillis,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean stopped) {}

    /**
     * How many jobs and tasks are at each stage. Ended jobs count for as long as they are kept.
     *
     * @param coresWanted how many cores all that work could use now
     * @param secondsLeft an estimate of the time until the last job ends, or null if there is no job or the end is unknown
     * @param stalledJobs those that have {@link JobActivity#stalledSeconds stopped advancing}
     */
    public record Backlog(
            int queuedJobs,
            int runningJobs,
            int endedJobs,
            int queuedTasks,
            int runningTasks,
            int coresWanted,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long secondsLeft,

            int stalledJobs) {}
}
