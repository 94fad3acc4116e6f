package org.reachline.cluster.local;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.reachline.check.CoveringTask;
import org.reachline.check.Job;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.check.TaskSpaces;
import org.reachline.check.job.DriverThreads;
import org.reachline.check.job.LocalJob;
import org.reachline.check.plan.AssembledRun;
import org.reachline.check.plan.Estimates;
import org.reachline.check.plan.Planner;
import org.reachline.check.plan.SharedRuns;
import org.reachline.check.plan.WholeGraphs;
import org.reachline.explore.Exploration;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.Model;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Witness;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.FolderStore;
import org.reachline.platform.store.Store;
import org.reachline.states.part.PartStore;

/**
 * Checks any number of models side by side on this machine, within a number of threads and a memory limit. Thread-safe.
 */
public final class LocalChecker implements AutoCloseable {
    /** Models are read only as they are needed to keep the threads busy, since each takes room. */
    private static final int OPEN_JOBS_PER_THREAD = 4;

    /** These read models faster than their tasks are answered. More only slow each other while the code is cold. */
    private static final int MOST_DRIVER_THREADS = 8;

    private final Planner planner;
    private final LocalExplorer explorer;
    private final LocalRunner runner;
    private final TaskRunner tasks;
    private final DriverThreads drivers;
    private final int maxOpenJobs;
    private final Queue<LocalJob> waiting = new ArrayDeque<>();
    private final Set<LocalJob> open = new HashSet<>();
    private int submitted;

    private record OnExplorer(LocalExplorer explorer) implements LocalEngine {
        @Override
        public Exploration start(byte[] task, CheckOptions options, int threads, BooleanSupplier maySpill) {
            return explorer.start(task, options, threads, maySpill);
        }

        @Override
        public void discard(byte[] task) {
            explorer.discard(task);
        }
    }

    private record Tasks(Planner planner, SharedRuns sharedRuns) implements TaskRunner {
        @Override
        public TaskRun start(byte[] task, CheckOptions options) {
            return start(task, options, List.of());
        }

        /** A stored answer costs one small read, so it does not queue behind the tasks that need a thread. */
        @Override
        public TaskRun start(byte[] task, CheckOptions options, List<String> claimNames) {
            return AssembledRun.start(task, options, claimNames, planner, sharedRuns::join, Runnable::run);
        }

        @Override
        public CompletableFuture<List<Witness>> trace(byte[] task, List<Sighting> sightings, Duration allowance) {
            return planner.trace(task, sightings, allowance);
        }

        @Override
        public CompletableFuture<Void> keepGraph(Model model, List<CoveringTask> cover) {
            return planner.keepGraph(model, cover);
        }
    }

    /** Keeps reusable results and spaces, and checkpoints, under {@code data}. */
    public LocalChecker(Path data, int threads, long memoryBytes) {
        this(data, new FolderStore(data.resolve("store"), FolderStore.DEFAULT_LIMIT_BYTES), threads, memoryBytes);
    }

    public LocalChecker(Path data, Store store, int threads, long memoryBytes) {
        MemoryPool memory = MemoryPool.ofProcess(memoryBytes);
        planner = new Planner(store, memory);
        explorer = new LocalExplorer(
                data.resolve("checkpoints"), memory, new TaskSpaces(), new WholeGraphs(new PartStore(store)));
        runner = new LocalRunner(
                planner::start,
                new OnExplorer(explorer),
                threads,
                memoryBytes,
                this::hasSeveralJobs,
                () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        tasks = new Tasks(
                planner,
                new SharedRuns((task, options) -> runner.start(task, options, Estimates.of(planner, task, options))));
        maxOpenJobs = OPEN_JOBS_PER_THREAD * threads;
        drivers = new DriverThreads(Math.min(threads, MOST_DRIVER_THREADS));
    }

    /** Queues a model, which is read when its turn comes. A {@link ModelException} makes the job invalid. */
    public synchronized Job check(String name, Supplier<ParsedModel> model, CheckOptions options) {
        LocalJob job = new LocalJob(name, "local-" + ++submitted, Duration.ZERO, Duration.ZERO, model, options);
        waiting.add(job);
        var _ = job.result().thenRun(() -> ended(job));
        openMore();
        return job;
    }

    /** Cancels the jobs that have not ended, and waits until the results of the others are stored. */
    @Override
    public void close() {
        List<LocalJob> unfinished = new ArrayList<>();
        synchronized (this) {
            unfinished.addAll(waiting);
            unfinished.addAll(open);
        }
        unfinished.forEach(Job::cancel);
        drivers.close();
        runner.close();
        explorer.close();
        planner.close();
    }

    private synchronized boolean hasSeveralJobs() {
        return open.size() > 1;
    }

    private synchronized void ended(LocalJob job) {
        open.remove(job);
        openMore();
    }

    private synchronized void openMore() {
        while (open.size() < maxOpenJobs && !waiting.isEmpty()) {
            LocalJob job = waiting.remove();
            if (!job.result().isDone()) {
                open.add(job);
                job.begin(tasks, drivers.forNextJob(job::fail));
            }
        }
    }
}
