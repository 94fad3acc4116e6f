package org.reachline.cluster.local;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.reachline.check.Job;
import org.reachline.check.Result;
import org.reachline.check.TaskSpaces;
import org.reachline.check.deciding.Deciders;
import org.reachline.check.job.DriverThreads;
import org.reachline.check.job.LocalJob;
import org.reachline.check.plan.Planner;
import org.reachline.check.plan.WholeGraphs;
import org.reachline.cluster.engine.ClusterRunner;
import org.reachline.decide.Decider;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.FolderStore;
import org.reachline.platform.store.Store;
import org.reachline.states.part.PartStore;

/**
 * Checks any number of models side by side on this machine, within a number of threads and a memory limit. Thread-safe.
 */
public final class LocalChecker implements AutoCloseable {
    /** Models are read only as they are needed to keep the threads busy, since each takes room. Those that are set aside do not count. */
    private static final int OPEN_JOBS_PER_THREAD = 4;

    /** A model's first walks tell whether it is faulty. It then needs a minute, which must not begin at the night's end. */
    private static final int OPEN_JOBS_PER_THREAD_FOR_VERDICTS = 16;

    /** These read models faster than their tasks are answered. More only slow each other while the code is cold. */
    private static final int MOST_DRIVER_THREADS = 8;

    private final Planner planner;
    private final LocalExplorer explorer;
    private final LocalEngine engine;
    private final OneNodeCluster cluster;
    private final DriverThreads drivers;
    private final int threads;
    private final Set<Job> unfinished = ConcurrentHashMap.newKeySet();
    private final AtomicInteger submitted = new AtomicInteger();

    /** Only the cluster's thread uses these two. */
    private final Queue<Check> waiting = new ArrayDeque<>();

    private int openJobs;

    /** Its {@code costing} adds the cost to the job's result, once the job has been opened. */
    private record Check(
            String id,
            CheckOptions options,
            LocalJob job,
            AtomicReference<Progress> shown,
            AtomicReference<UnaryOperator<Result>> costing,
            AtomicReference<IntConsumer> stalenessWatcher,
            CompletableFuture<Result> result)
            implements Job {
        Check(String id, CheckOptions options, LocalJob job) {
            this(
                    id,
                    options,
                    job,
                    new AtomicReference<>(Progress.NONE),
                    new AtomicReference<>(UnaryOperator.identity()),
                    new AtomicReference<>(_ -> {}),
                    new CompletableFuture<>());
            var _ = job.result()
                    .thenAccept(last ->
                            result.complete(requireNonNull(costing.get()).apply(last)));
        }

        @Override
        public Progress progress() {
            return requireNonNull(shown.get());
        }

        @Override
        public void watchStaleness(IntConsumer watcher) {
            stalenessWatcher.set(watcher);
        }

        @Override
        public void cancel() {
            job.cancel();
        }
    }

    /** Keeps reusable results and spaces, and checkpoints, under {@code data}. */
    public LocalChecker(Path data, int threads, long memoryBytes) {
        this(data, new FolderStore(data.resolve("store"), FolderStore.DEFAULT_LIMIT_BYTES), threads, memoryBytes);
    }

    public LocalChecker(Path data, Store store, int threads, long memoryBytes) {
        this(data, store, threads, memoryBytes, Deciders.STANDARD);
    }

    public LocalChecker(Path data, Store store, int threads, long memoryBytes, List<Decider> deciders) {
        MemoryPool memory = MemoryPool.ofProcess(memoryBytes);
        planner = new Planner(store, memory, deciders);
        explorer = new LocalExplorer(
                data.resolve("checkpoints"), memory, new TaskSpaces(), new WholeGraphs(new PartStore(store)), threads);
        engine = new LocalEngine(planner::start, explorer::start, explorer::discard, memory);
        long startNanos = System.nanoTime();
        cluster = new OneNodeCluster(
                engine, threads, memoryBytes, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        this.threads = threads;
        drivers = new DriverThreads(Math.min(threads, MOST_DRIVER_THREADS));
    }

    /** Queues a model, which is read when its turn comes. A {@link ModelException} makes the job invalid. */
    public Job check(String name, Supplier<ParsedModel> model, CheckOptions options) {
        return check(name, Duration.ZERO, Duration.ZERO, model, options);
    }

    /** The same for a model that has already waited for a while, and has spent a part of its time limit. */
    public Job check(String name, Duration age, Duration spent, Supplier<ParsedModel> model, CheckOptions options) {
        String id = "local-" + submitted.incrementAndGet();
        Check check = new Check(id, options, new LocalJob(name, id, age, spent, model, options));
        unfinished.add(check);
        var _ = check.result().thenRun(() -> unfinished.remove(check));
        cluster.execute(() -> {
            waiting.add(check);
            openMore();
        });
        return check;
    }

    /** Cancels the jobs that have not ended, and waits until the results of the others are stored. */
    @Override
    public void close() {
        unfinished.forEach(Job::cancel);
        drivers.close();
        cluster.close();
        engine.clearAway();
        explorer.close();
        planner.close();
    }

    private void openMore() {
        while (!waiting.isEmpty() && openJobs < mostOpenJobs(waiting.element().options())) {
            Check check = waiting.remove();
            if (!check.result().isDone()) {
                open(check);
            }
        }
    }

    /** A time limit runs while an open job waits for cores. */
    private int mostOpenJobs(CheckOptions options) {
        boolean walksFirst = options.verdictsOnly() && options.timeLimitMillis() == 0;
        return threads * (walksFirst ? OPEN_JOBS_PER_THREAD_FOR_VERDICTS : OPEN_JOBS_PER_THREAD);
    }

    private void open(Check check) {
        LocalJob job = check.job();
        openJobs++;
        CompletableFuture<Void> setAside = new CompletableFuture<>();
        // A stored answer costs one small read, so a job looks it up itself.
        cluster.drive(
                check.id(),
                check.options(),
                requests -> {
                    job.showVerdictsTo(requests.verdictLog());
                    ClusterRunner runner = new ClusterRunner(check.id(), requests, planner, Runnable::run);
                    check.costing().set(runner::withCost);
                    job.begin(runner, runner.metering(drivers.forNextJob(job::fail)));
                },
                check.shown()::set,
                staleness -> {
                    requireNonNull(check.stalenessWatcher().get()).accept(staleness);
                    if (staleness > 0) {
                        setAside.complete(null);
                    }
                });
        var _ = job.result().thenRunAsync(() -> cluster.end(check.id()), cluster);
        var _ = CompletableFuture.anyOf(job.result(), setAside)
                .thenRunAsync(
                        () -> {
                            openJobs--;
                            openMore();
                        },
                        cluster);
    }
}
