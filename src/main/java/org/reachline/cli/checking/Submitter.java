package org.reachline.cli.checking;

import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.Submission;
import org.reachline.concurrent.ThreadPools;
import org.reachline.language.Sources;
import org.reachline.task.CheckOptions;
import org.reachline.web.ClusterClient;

/** Reads and submits models a few at a time, in about the order given. Thread-safe. */
public final class Submitter implements AutoCloseable {
    private final ClusterClient client;
    private final CheckOptions options;
    private final @Nullable Sources old;
    private final ExecutorService threads =
            ThreadPools.queueing("pack-", Runtime.getRuntime().availableProcessors());

    public Submitter(ClusterClient client, CheckOptions options, @Nullable Sources old) {
        this.old = old;
        this.client = client;
        this.options = options;
    }

    /** Completes with the job's id once the job is durable. */
    public CompletableFuture<String> submit(Path model, Function<Path, Sources> reader) {
        return CompletableFuture.supplyAsync(
                        () -> client.submit(new Submission(
                                UUID.randomUUID().toString(),
                                owner(),
                                model.toString(),
                                reader.apply(model).withAgainst(old),
                                options)),
                        threads)
                .thenCompose(Function.identity());
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private static String owner() {
        return Objects.requireNonNullElse(System.getenv("REACHLINE_OWNER"), System.getProperty("user.name"));
    }
}
