package org.reachline.cli.checking;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.LostJobException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.Progress;
import org.reachline.platform.concurrent.ThreadPools;

/** Follows any number of jobs on a cluster, with one request at a time for all of them. Thread-safe. */
public final class JobWatcher implements AutoCloseable {
    /** The longest that a newly watched job waits to be asked about, and the time between reports of progress. */
    private static final Duration TURN = Duration.ofMillis(500);

    /** Lets results gather, since a request costs a member more than a result does. */
    private static final Duration PAUSE_PER_JOB = Duration.ofMillis(1);

    private static final int MOST_JOBS_PAUSED_FOR = 200;

    private record Watch(CompletableFuture<Result> result, AtomicReference<Progress> progress) {}

    private final ClusterClient client;
    private final ExecutorService requests = RequestThreads.create();
    private final ExecutorService decoders =
            ThreadPools.queueing("result-", Runtime.getRuntime().availableProcessors());
    private final Map<String, Watch> open = new LinkedHashMap<>();
    private boolean polling;

    public JobWatcher(ClusterClient client) {
        this.client = client;
    }

    /** Gets the results of some jobs as they stand. Those that have ended come many in a reply. */
    public List<Ticket> peek(List<String> jobs) {
        Map<String, CompletableFuture<Result>> results = new HashMap<>();
        for (List<String> some : Lists.partition(jobs, JobUpdates.MAX_JOBS)) {
            List<String> rest = new ArrayList<>(some);
            do {
                client.updates(rest, Duration.ZERO, false)
                        .ended()
                        .forEach((job, packed) -> results.put(
                                job, CompletableFuture.supplyAsync(() -> ClusterClient.decode(packed), decoders)));
            } while (rest.removeIf(results::containsKey) && !rest.isEmpty());
            rest.forEach(job -> results.put(job, CompletableFuture.supplyAsync(() -> ask(job), requests)));
        }
        return jobs.stream()
                .map(job -> new Ticket(requireNonNull(results.get(job)), () -> Progress.NONE, () -> model(job)))
                .toList();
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
        return new Ticket(job.thenCompose(id -> watch(id, progress)), progress::get, () -> model(job.join()));
    }

    @Override
    public void close() {
        requests.shutdownNow();
        decoders.shutdownNow();
    }

    private synchronized CompletableFuture<Result> watch(String job, AtomicReference<Progress> progress) {
        Watch watch = open.computeIfAbsent(job, _ -> new Watch(new CompletableFuture<>(), progress));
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
                JobUpdates updates = client.updates(List.copyOf(asked.keySet()), TURN, withProgress);
                asked.forEach((job, watch) -> update(job, watch, updates));
                updates.unknown().forEach(job -> end(job, () -> ask(job)));
                Uninterruptibles.sleepUninterruptibly(
                        PAUSE_PER_JOB.multipliedBy(Math.min(asked.size(), MOST_JOBS_PAUSED_FOR)));
            } catch (RuntimeException | Error failure) {
                asked.keySet()
                        .forEach(job -> end(job, () -> {
                            throw lossOf(job, failure);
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
        Optional.ofNullable(updates.ended().get(job)).ifPresent(packed -> end(job, () -> ClusterClient.decode(packed)));
    }

    private synchronized void end(String job, Supplier<Result> result) {
        Watch watch = open.remove(job);
        if (watch != null) {
            var _ = watch.result().completeAsync(result, decoders);
        }
    }

    private Result ask(String job) {
        try {
            return client.result(job, Duration.ZERO);
        } catch (UnknownJobException e) {
            return new Result.Unanswered(job, job, Status.INVALID, String.valueOf(e.getMessage()));
        }
    }

    private Model model(String job) {
        return ModelReader.read(client.sources(job));
    }
}
