package org.reachline.cli.checking;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.LostJobException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Progress;
import org.reachline.platform.concurrent.ThreadPools;

/** Follows any number of jobs on a cluster, with one request at a time for all of them. Thread-safe. */
public final class JobWatcher implements AutoCloseable {
    /** The longest that a newly watched job waits to be asked about, and the time between reports of progress. */
    private static final Duration TURN = Duration.ofMillis(500);

    /** Lets results gather, since a request costs a member more than a result does. */
    private static final Duration PAUSE_PER_JOB = Duration.ofMillis(1);

    private static final int MOST_JOBS_PAUSED_FOR = 200;

    /** No further result is fetched while this much waits for a decoder. */
    private static final int MOST_UNDECODED_BYTES = 4 << 20;

    /** Each may ask the cluster for a model's files. */
    private static final int MOST_DECODERS = 8;

    /** @param toEnd whether only the job's final result will do */
    private record Watch(CompletableFuture<Result> result, AtomicReference<Progress> progress, boolean toEnd) {}

    private final ClusterClient client;
    private final ExecutorService requests = RequestThreads.create();
    private final ExecutorService decoders =
            ThreadPools.queueing("result-", Math.min(MOST_DECODERS, ModelsAtOnce.onAllCores()));
    private final Map<String, Watch> open = new LinkedHashMap<>();
    private final Semaphore undecoded = new Semaphore(MOST_UNDECODED_BYTES);
    private boolean polling;

    public JobWatcher(ClusterClient client) {
        this.client = client;
    }

    /** Gets a job's result as it stands. */
    public Ticket peek(String job) {
        return new Ticket(
                watch(job, new AtomicReference<>(Progress.NONE), false), () -> Progress.NONE, () -> model(job));
    }

    /** Gets one of the endings that a job has had in other copies of the catalog. */
    public Ticket otherEnding(String job, int number) {
        return new Ticket(
                CompletableFuture.completedFuture(client.otherEnding(job, number)),
                () -> Progress.NONE,
                () -> model(job));
    }

    /** Gets a job's final result, once its id is known. */
    public Ticket await(CompletableFuture<String> job) {
        AtomicReference<Progress> progress = new AtomicReference<>(Progress.NONE);
        return new Ticket(job.thenCompose(id -> watch(id, progress, true)), progress::get, () -> model(job.join()));
    }

    @Override
    public void close() {
        requests.shutdownNow();
        decoders.shutdownNow();
    }

    private synchronized CompletableFuture<Result> watch(
            String job, AtomicReference<Progress> progress, boolean toEnd) {
        Watch watch = open.computeIfAbsent(job, _ -> new Watch(new CompletableFuture<>(), progress, toEnd));
        if (!polling) {
            polling = true;
            requests.execute(this::poll);
        }
        return watch.result();
    }

    private void poll() {
        Stopwatch sinceProgress = Stopwatch.createStarted();
        for (Map<String, Watch> asked = nextJobs(); !asked.isEmpty() && !requests.isShutdown(); asked = nextJobs()) {
            boolean withProgress = sinceProgress.elapsed().compareTo(TURN) >= 0;
            if (withProgress) {
                sinceProgress.reset().start();
            }
            try {
                boolean waits = asked.values().stream().allMatch(Watch::toEnd);
                JobUpdates updates = client.updates(
                        List.copyOf(asked.keySet()), waits ? TURN : Duration.ZERO, waits && withProgress);
                asked.forEach((job, watch) -> update(job, watch, updates));
                updates.unknown().forEach(job -> end(job, () -> ask(job), requests));
                if (waits) {
                    Uninterruptibles.sleepUninterruptibly(
                            PAUSE_PER_JOB.multipliedBy(Math.min(asked.size(), MOST_JOBS_PAUSED_FOR)));
                }
            } catch (RuntimeException | Error failure) {
                asked.forEach((job, watch) -> end(job, () -> {
                    throw watch.toEnd() ? lossOf(job, failure) : new CompletionException(failure);
                }));
            }
        }
    }

    private static RuntimeException lossOf(String job, Throwable failure) {
        return switch (failure) {
            case UnavailableException unreachable -> new LostJobException(job, unreachable);
            case RefusedException refusal -> new LostJobException(job, refusal);
            default -> new CompletionException(failure);
        };
    }

    /** Returns the jobs that have been watched longest. */
    private synchronized Map<String, Watch> nextJobs() {
        polling = !open.isEmpty();
        return ImmutableMap.copyOf(Iterables.limit(open.entrySet(), JobUpdates.MAX_JOBS));
    }

    private void update(String job, Watch watch, JobUpdates updates) {
        Optional.ofNullable(updates.progress().get(job)).ifPresent(watch.progress()::set);
        Packed packed = updates.ended().get(job);
        if (packed != null) {
            int bytes = Math.min(packed.size(), MOST_UNDECODED_BYTES);
            undecoded.acquireUninterruptibly(bytes);
            end(job, () -> {
                undecoded.release(bytes);
                return ClusterClient.decode(packed);
            });
        } else if (!watch.toEnd() && updates.ended().isEmpty()) {
            // Only a reply without results shows that the others have not been left out for lack of room.
            end(job, () -> ask(job), requests);
        }
    }

    private void end(String job, Supplier<Result> result) {
        end(job, result, decoders);
    }

    private synchronized void end(String job, Supplier<Result> result, Executor threads) {
        Watch watch = open.remove(job);
        if (watch != null) {
            var _ = watch.result().completeAsync(result, threads);
        }
    }

    private Result ask(String job) {
        try {
            return client.result(job, Duration.ZERO);
        } catch (UnknownJobException e) {
            return UnknownNames.hiddenIn(
                    new Result.Unanswered(
                            job, job, e.isLost() ? Status.FAILED : Status.INVALID, String.valueOf(e.getMessage())),
                    client::masked);
        }
    }

    private ParsedModel model(String job) {
        return ModelReader.parse(client.sources(job));
    }
}
