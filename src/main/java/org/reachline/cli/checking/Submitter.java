package org.reachline.cli.checking;

import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.cluster.protocol.SourcePacker;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.concurrent.ThreadPools;

/** Reads and submits models a few at a time, in about the order given. Thread-safe. */
public final class Submitter implements AutoCloseable {
    private final ClusterClient client;
    private final CheckOptions options;
    private final @Nullable Sources old;
    private final SourcePacker packer = new SourcePacker();
    private final ExecutorService threads =
            ThreadPools.queueing("pack-", Runtime.getRuntime().availableProcessors());

    /** A durable job and its files, which take little room since revisions share most of their parts. */
    public record Submitted(String job, PackedSources sources) {}

    public Submitter(ClusterClient client, CheckOptions options, @Nullable Sources old) {
        this.old = old;
        this.client = client;
        this.options = options;
    }

    /** A model with a mistake still becomes a job, so that the night's results show it. */
    public CompletableFuture<Submitted> submit(String model, Supplier<Sources> files) {
        return CompletableFuture.completedFuture(model)
                .thenComposeAsync(name -> packAndUpload(name, files.get()), threads);
    }

    /** Returns an executor for work that is to wait until all models so far are on their way. */
    public Executor afterwards() {
        return threads;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private CompletableFuture<Submitted> packAndUpload(String model, Sources files) {
        Sources all = files.withAgainst(old);
        client.requireNoCredentialsIn(all);
        PackedSources sources = packer.pack(all);
        return client.submit(JobSpec.of(UUID.randomUUID().toString(), owner(), model, options, sources)
                        .asQuery(files.holdQuery()))
                .thenApply(job -> new Submitted(job, sources));
    }

    private String owner() {
        return client.tokenHolder()
                .orElse(Objects.requireNonNullElse(System.getenv("REACHLINE_OWNER"), System.getProperty("user.name")));
    }
}
