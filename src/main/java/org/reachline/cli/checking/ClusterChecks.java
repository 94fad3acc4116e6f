package org.reachline.cli.checking;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.Libraries;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;

/** Checks on a cluster. Its jobs go on if this process ends first. */
final class ClusterChecks implements Checks {
    /** How long an interrupted command waits to learn what became of the upload under way. */
    private static final Duration LAST_UPLOAD = Duration.ofSeconds(3);

    private final ClusterClient client;
    private final Submitter submitter;
    private final JobWatcher watcher;
    private final OpenJobs openJobs;

    /** The files of as many jobs as the heap can spare room for. The cluster has them too. */
    private final Cache<String, PackedSources> sent = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
            .<String, PackedSources>weigher((_, files) -> files.size())
            .build();

    ClusterChecks(ConnectionOption connection, CheckOptions options, @Nullable Sources old) throws IOException {
        client = connection.open();
        openJobs = new OpenJobs(connection.file(), () -> client.stopSubmitting(LAST_UPLOAD));
        submitter = new Submitter(client, options, old);
        watcher = new JobWatcher(client);
    }

    @Override
    public Optional<URI> page() {
        return client.page();
    }

    @Override
    public Sources collect(Path model, Libraries libraries) {
        return Sources.collectUpToFault(model, libraries);
    }

    @Override
    public Ticket start(String model, Supplier<Sources> files) {
        CompletableFuture<String> job = submitter.submit(model, files, submitted -> {
            sent.put(submitted.job(), submitted.sources());
            return submitted.job();
        });
        Ticket ticket = watcher.await(job);
        openJobs.track(job, ticket.result());
        CompletableFuture<Result> result = ticket.result()
                .exceptionally(failure -> job.exceptionally(_ -> "").join().isEmpty()
                        ? submitter.unsent(model, failure)
                        : resultOf(model, job.join(), ticket.progress().get(), failure));
        return new Ticket(result, ticket.progress(), () -> ModelReader.parse(sourcesOf(job.join())));
    }

    private Sources sourcesOf(String job) {
        PackedSources kept = sent.getIfPresent(job);
        return kept == null ? client.sources(job) : kept.unpack();
    }

    @Override
    public void close() {
        openJobs.close();
        submitter.close();
        watcher.close();
        client.close();
    }

    /** Whatever trouble this command has, that does not end a job, so it must not report a final status. */
    static Result resultOf(String model, String job, Progress last, Throwable failure) {
        Result.Unanswered lost = CommandFailures.asResult(model, job, failure);
        return new Result.Pending(
                model,
                job,
                last.equals(Progress.NONE) ? Status.QUEUED : Status.RUNNING,
                last,
                "%s; 'result %2$s' gets the job's result, and 'cancel %2$s' ends it".formatted(lost.error(), job));
    }
}
