package org.reachline.cli.checking;

import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import org.reachline.report.Printable;
import org.reachline.report.Words;

/** The jobs that this process has submitted and not seen end. It names them if it is interrupted. Thread-safe. */
public final class OpenJobs implements AutoCloseable {
    private final Path clusterFile;
    private final Set<String> ids = new ConcurrentSkipListSet<>();
    private final Thread atExit = new Thread(() -> System.err.print(notice()));

    public OpenJobs(Path clusterFile) {
        this.clusterFile = clusterFile;
        Runtime.getRuntime().addShutdownHook(atExit);
    }

    public void track(CompletableFuture<String> job, CompletableFuture<?> end) {
        var _ = job.thenAccept(ids::add).thenCompose(_ -> end).thenRun(() -> ids.remove(job.join()));
    }

    public String notice() {
        String open = String.join(" ", ids);
        return open.isEmpty()
                ? ""
                : Printable.lines(
                        "\nInterrupted. The cluster goes on with %s. To stop:\n  reachline cancel --cluster %s %s\n"
                                .formatted(Words.count(ids.size(), "job"), clusterFile, open));
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(atExit);
    }
}
