package org.reachline.cli.checking;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.UnknownJobException;
import org.reachline.language.ModelReader;
import org.reachline.model.Model;
import org.reachline.task.Progress;
import org.reachline.web.ClusterClient;

/** Follows any number of jobs on a cluster, which take turns on a few connections. Thread-safe. */
public final class JobWatcher implements AutoCloseable {
    private static final Duration TURN = Duration.ofSeconds(1);

    private final ClusterClient client;
    private final ExecutorService threads = RequestThreads.create();

    public JobWatcher(ClusterClient client) {
        this.client = client;
    }

    /** Gets a job's result as it stands. */
    public Ticket peek(String job) {
        return new Ticket(ask(job, Duration.ZERO), () -> Progress.NONE, () -> model(job));
    }

    /** Gets a job's final result, once its id is known. */
    public Ticket await(CompletableFuture<String> job) {
        AtomicReference<Progress> progress = new AtomicReference<>(Progress.NONE);
        CompletableFuture<Result> result = job.thenCompose(id -> {
            CompletableFuture<Result> last = new CompletableFuture<>();
            poll(id, progress, last);
            return last;
        });
        return new Ticket(result, progress::get, () -> model(job.join()));
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private void poll(String job, AtomicReference<Progress> progress, CompletableFuture<Result> last) {
        var _ = ask(job, TURN).whenComplete((result, failure) -> {
            if (failure != null) {
                last.completeExceptionally(failure);
            } else if (result instanceof Result.Pending pending) {
                progress.set(pending.progress());
                poll(job, progress, last);
            } else {
                last.complete(result);
            }
        });
    }

    private CompletableFuture<Result> ask(String job, Duration wait) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return client.result(job, wait);
                    } catch (UnknownJobException e) {
                        return new Result.Unanswered(job, job, Status.INVALID, String.valueOf(e.getMessage()));
                    }
                },
                threads);
    }

    private Model model(String job) {
        return ModelReader.read(client.sources(job));
    }
}
