package org.reachline.cli.checking;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;

/** Checks on a cluster. Its jobs go on if this process ends first. */
final class ClusterChecks implements Checks {
    /** How long an interrupted command waits to learn what became of the upload under way. */
    private static final Duration LAST_UPLOAD = Duration.ofSeconds(3);

    private final ClusterClient client;
    private final Submitter submitter;
    private final JobWatcher watcher;
    private final OpenJobs openJobs;

    ClusterChecks(ConnectionOption connection, CheckOptions options, @Nullable Sources old) throws IOException {
        client = connection.open();
        openJobs = new OpenJobs(connection.file(), () -> client.stopSubmitting(LAST_UPLOAD));
        submitter = new Submitter(client, options, old);
        watcher = new JobWatcher(client);
    }

    @Override
    public Sources collect(Path model) {
        return Sources.collectUpToFault(model);
    }

    @Override
    public Ticket start(String model, Supplier<Sources> files) {
        CompletableFuture<Submitter.Submitted> submitted = submitter.submit(model, files);
        CompletableFuture<String> job = submitted.thenApply(Submitter.Submitted::job);
        Ticket ticket = watcher.await(job);
        openJobs.track(job, ticket.result());
        CompletableFuture<Result> result = ticket.result()
                .exceptionally(failure -> CommandFailures.asResult(
                        model, job.exceptionally(_ -> "").join(), failure));
        return new Ticket(
                result,
                ticket.progress(),
                () -> ModelReader.read(submitted.join().sources().unpack()));
    }

    @Override
    public void close() {
        openJobs.close();
        submitter.close();
        watcher.close();
        client.close();
    }
}
