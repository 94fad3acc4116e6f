package org.reachline.cluster.worker;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.Report;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.InterruptedAttemptException;

/** The checkpoint log of one attempt or keeper, whose entries the leader makes durable. Only {@link #commit} may be called off the environment's thread. */
final class ReportedCheckpoints implements CheckpointLog {
    private record PendingCommit(Report.Commit report, CompletableFuture<Void> durable) {}

    final String run;
    private final long number;
    private final List<byte[]> entries;
    private final ClusterEnvironment environment;
    private final Consumer<Report> reports;
    private final SortedMap<Integer, PendingCommit> pending = new TreeMap<>();
    private int commits;
    private boolean closed;

    ReportedCheckpoints(
            String run, long number, List<byte[]> entries, ClusterEnvironment environment, Consumer<Report> reports) {
        this.run = run;
        this.number = number;
        this.entries = entries;
        this.environment = environment;
        this.reports = reports;
    }

    @Override
    public List<byte[]> entries() {
        return entries;
    }

    @Override
    public CompletableFuture<Void> commit(byte[] entry) {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        environment.execute(() -> {
            if (closed) {
                refuse(durable);
                return;
            }
            Report.Commit report = new Report.Commit(run, number, commits++, entry);
            pending.put(report.index(), new PendingCommit(report, durable));
            reports.accept(report);
        });
        return durable;
    }

    void committed(int index) {
        Optional.ofNullable(pending.remove(index))
                .ifPresent(commit -> commit.durable().complete(null));
    }

    /** Reports again what is not yet durable. */
    void repeat() {
        pending.values().forEach(commit -> reports.accept(commit.report()));
    }

    void close() {
        closed = true;
        pending.values().forEach(commit -> refuse(commit.durable()));
    }

    private static void refuse(CompletableFuture<Void> durable) {
        durable.completeExceptionally(new InterruptedAttemptException("the leader has ended this attempt"));
    }
}
