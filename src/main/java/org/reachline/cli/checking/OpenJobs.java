package org.reachline.cli.checking;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.reachline.check.report.Printable;
import org.reachline.check.report.Wording;

/** The jobs that this process has submitted and not seen end. It names them if it is interrupted. Thread-safe. */
public final class OpenJobs implements AutoCloseable {
    private final Path clusterFile;
    private final Supplier<List<String>> stopSubmitting;
    private final Set<String> ended = ConcurrentHashMap.newKeySet();
    private final Thread atExit = new Thread(() -> System.err.print(notice()));

    /** The supplier sees to it that no further job is made, and returns the ids of all that may have been. */
    public OpenJobs(Path clusterFile, Supplier<List<String>> stopSubmitting) {
        this.clusterFile = clusterFile;
        this.stopSubmitting = stopSubmitting;
        Runtime.getRuntime().addShutdownHook(atExit);
    }

    public void track(CompletableFuture<String> job, CompletableFuture<?> end) {
        var _ = end.thenCompose(_ -> job).thenAccept(ended::add);
    }

    public String notice() {
        List<String> open =
                stopSubmitting.get().stream().filter(id -> !ended.contains(id)).toList();
        return open.isEmpty()
                ? ""
                : Printable.lines(
                        "\nInterrupted. The cluster goes on with %s. To stop:\n  reachline cancel --cluster %s %s\n"
                                .formatted(
                                        Wording.count(open.size(), "job"),
                                        quoted(clusterFile),
                                        String.join(" ", open)));
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(atExit);
    }

    private static String quoted(Path file) {
        String name = file.toString();
        return name.matches("[\\w./-]+") ? name : "'" + name.replace("'", "'\\''") + "'";
    }
}
