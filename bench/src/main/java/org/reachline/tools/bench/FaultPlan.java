package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.task.Progress;

/**
 * A fault that strikes one node during a benchmark, and lasts until its end.
 *
 * @param fault null for none
 * @param node a node's name, {@code leader}, or null for a busy node that does not lead
 */
public record FaultPlan(
        @Nullable NodeFault fault, Duration after, @Nullable String node) {
    private static final Duration POLL = Duration.ofMillis(100);

    /** Does some work, and prints when the fault's node was named as slow or had ended, or what its death cost a search. */
    <T> T during(Testbed testbed, PrintWriter out, Callable<T> work) throws IOException, InterruptedException {
        checkArgument(fault == null || testbed.clusterFile().isPresent(), "--fault needs --nodes or --cluster");
        Map<String, ProcessHandle> processes = fault == null ? Map.of() : testbed.processes();
        FutureTask<T> task = new FutureTask<>(work);
        Thread worker = Thread.ofPlatform().daemon().start(task);
        if (fault != null && !worker.join(after)) {
            try (ClusterClient client = testbed.client()) {
                ClusterStatus before = client.status();
                String victim = victimIn(before);
                ProcessHandle process = processes.get(victim);
                checkArgument(process != null, "%s is not a node that 'cluster up' runs on this machine", victim);
                try (var _ = fault.begin(process)) {
                    String outcome = fault == NodeFault.KILL && hasOnlyASearch(before)
                            ? new Setback(client, worker)
                                    .describe(victim, before.progress().states())
                            : awaitNotice(victim, process, client, worker);
                    out.println("%s of %s: %s".formatted(fault, victim, outcome));
                    worker.join();
                }
            }
        } else if (fault != null) {
            out.println("The work ended before its fault was due.");
        }
        try {
            return task.get();
        } catch (ExecutionException failure) {
            throw new IOException(Throwables.getRootCause(failure).getMessage(), failure);
        }
    }

    private static boolean hasOnlyASearch(ClusterStatus status) {
        return status.backlog().runningTasks() == 1 && status.progress().phase() == Progress.Phase.SEARCHING;
    }

    private String awaitNotice(String victim, ProcessHandle process, ClusterClient client, Thread worker)
            throws InterruptedException {
        Stopwatch watch = Stopwatch.createStarted();
        while (process.isAlive() && !isSlow(victim, client) && !worker.join(POLL)) {
            // The cluster has not yet done anything about it.
        }
        return (!process.isAlive() ? "ended" : worker.isAlive() ? "named as slow" : "still in use") + " after " + watch;
    }

    private boolean isSlow(String victim, ClusterClient client) {
        return fault != NodeFault.STOP
                && fault != NodeFault.KILL
                && client.status().nodes().stream()
                        .anyMatch(one -> one.slow() && one.peer().name().equals(victim));
    }

    private String victimIn(ClusterStatus status) {
        if (node != null) {
            return node.equals("leader") ? status.leader() : node;
        }
        return status.nodes().stream()
                .max(Comparator.<ClusterStatus.NodeStatus, Boolean>comparing(
                                one -> !one.peer().name().equals(status.leader()))
                        .thenComparingLong(ClusterStatus.NodeStatus::usedMemoryBytes))
                .orElseThrow()
                .peer()
                .name();
    }
}
