package org.reachline.cli.checking;

import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.cluster.protocol.SourcePacker;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.concurrent.ThreadPools;

/** Reads and submits models a few at a time, in about the order given. Thread-safe. */
public final class Submitter implements AutoCloseable {
    /** A model stays in the heap until it has its receipt, so only files of this size in all are under way at once. */
    private static final int MOST_BYTES =
            (int) Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 12);

    private final Semaphore room = new Semaphore(MOST_BYTES, true);
    private final ClusterClient client;
    private final CheckOptions options;
    private final @Nullable Sources old;
    private final SourcePacker packer = new SourcePacker();
    private final ExecutorService threads = ThreadPools.queueing("pack-", ModelsAtOnce.onAllCores());

    private final ExecutorService receivers = ThreadPools.queueing("receipt-", ModelsAtOnce.onAllCores());

    /** A durable job and its files. */
    public record Submitted(String job, PackedSources sources) {}

    public Submitter(ClusterClient client, CheckOptions options, @Nullable Sources old) {
        this.old = old;
        this.client = client;
        this.options = options;
    }

    /**
     * Never blocks. A model with a mistake still becomes a job, so that the night's results show it.
     *
     * @param model the path of its main file, as the user gave it
     * @param receipt makes what the caller keeps of the job
     */
    public <T> CompletableFuture<T> submit(String model, Supplier<Sources> files, Function<Submitted, T> receipt) {
        return CompletableFuture.completedFuture(model)
                .thenComposeAsync(name -> submit(name, files.get(), receipt), threads);
    }

    private <T> CompletableFuture<T> submit(String model, Sources files, Function<Submitted, T> receipt) {
        int bytes = (int) Math.min(MOST_BYTES, files.storedBytes() + (old == null ? 0 : old.storedBytes()));
        room.acquireUninterruptibly(bytes);
        return CompletableFuture.completedFuture(files)
                .thenCompose(read -> packAndUpload(model, read))
                .thenApplyAsync(receipt, receivers)
                .whenComplete((_, _) -> room.release(bytes));
    }

    /** Returns the result of a model that {@link #submit} could not make a job of. */
    public Result unsent(String model, Throwable failure) {
        return UnknownNames.hiddenIn(CommandFailures.asResultWithoutJob(model, failure, old != null), client::masked);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        receivers.shutdownNow();
    }

    private CompletableFuture<Submitted> packAndUpload(String model, Sources files) {
        Sources all = files.withAgainst(old);
        client.requireNoCredentialsIn(all);
        PackedSources sources = packer.pack(all);
        return client.submit(JobSpec.of(
                                UUID.randomUUID().toString(),
                                client.tokenHolder().orElse(user()),
                                model,
                                options,
                                sources)
                        .asQuery(files.holdQuery()))
                .thenApply(job -> new Submitted(job, sources));
    }

    /** Returns who runs this command, unless a token says so. */
    public static String user() {
        return Objects.requireNonNullElse(System.getenv("REACHLINE_OWNER"), System.getProperty("user.name"));
    }
}
