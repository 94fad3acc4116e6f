package org.reachline.cli;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.UnavailableException;
import org.reachline.language.Sources;
import org.reachline.language.diagnostic.ModelException;
import org.reachline.task.CheckOptions;
import org.reachline.web.ClusterClient;

/** Checks on a cluster. Its jobs go on if this process ends first. */
final class ClusterChecks implements Checks {
    private final ClusterClient client;
    private final Submitter submitter;
    private final JobWatcher watcher;

    ClusterChecks(ClusterClient client, CheckOptions options) {
        this.client = client;
        submitter = new Submitter(client, options);
        watcher = new JobWatcher(client);
    }

    @Override
    public Ticket start(Path model) {
        CompletableFuture<String> job = submitter.submit(model, Sources::collect);
        Ticket ticket = watcher.await(job);
        CompletableFuture<Result> result = ticket.result()
                .exceptionally(
                        failure -> unanswered(model, job.exceptionally(_ -> "").join(), Failures.unwrap(failure)));
        return new Ticket(result, ticket.progress(), ticket.model());
    }

    @Override
    public void close() {
        submitter.close();
        watcher.close();
        client.close();
    }

    private static Result unanswered(Path model, String job, Throwable cause) {
        Status status = switch (cause) {
            case ModelException _ -> Status.INVALID;
            case RefusedException _ -> Status.REFUSED;
            case UnavailableException _ -> Status.FAILED;
            default -> throw new CompletionException(cause);
        };
        return new Result.Unanswered(model.toString(), job, status, String.valueOf(cause.getMessage()));
    }
}
