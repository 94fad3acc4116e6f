package org.reachline.cluster.local;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.jobs.JobLedger;
import org.reachline.cluster.jobs.JobRecord;
import org.reachline.cluster.jobs.LeadNumbering;
import org.reachline.cluster.jobs.LedgerEntry;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.jobs.NodeLedger;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.DriverId;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.NodeSpeed;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.Vitals;
import org.reachline.cluster.schedule.Lead;
import org.reachline.cluster.schedule.Scheduler;
import org.reachline.cluster.worker.Engine;
import org.reachline.cluster.worker.HeldWork;
import org.reachline.cluster.worker.TaskEngine;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.concurrent.SchedulingThread;
import org.reachline.platform.transport.Peer;

/**
 * A cluster's {@link Scheduler} and its only node, on one thread of this process. Two queues take the place of their session.
 * Only that thread may call {@link #drive} and {@link #end}.
 */
final class OneNodeCluster implements ClusterEnvironment, AutoCloseable {
    private static final long TICK_MILLIS = 50;
    private static final String NODE = LocalExplorer.SELF.name();

    private record Driven(LedgerEntry entry, Consumer<Progress> watcher, IntConsumer staleness) {}

    private final ScheduledThreadPoolExecutor thread = new SchedulingThread("local-cluster");
    private final Queue<LeaderOrder> orders = new ArrayDeque<>();
    private final List<Report> reports = new ArrayList<>();
    private final Map<String, Driven> jobs = new HashMap<>();
    private final TaskEngine engine;
    private final LongSupplier clockMillis;
    private final Scheduler scheduler;
    private final HeldWork work;
    private long admitted;
    private boolean flushQueued;

    OneNodeCluster(TaskEngine engine, int threads, long memoryBytes, LongSupplier clockMillis) {
        this.engine = engine;
        this.clockMillis = clockMillis;
        work = new HeldWork(engine, this, reports::add, () -> 0);
        scheduler = new Scheduler(lead(), new NodeLedger.Nodes(List.of(), List.of()));
        scheduler.join(new Report.Hello(LocalExplorer.SELF, threads, memoryBytes, "", 0), orders::add, () -> 0);
        thread.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
        var _ = thread.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private Lead lead() {
        Catalog.Lead catalog = new NoCatalog();
        CheckpointLedger checkpoints = new CheckpointLedger(catalog);
        return new Lead(
                LocalExplorer.SELF,
                new LeadNumbering(catalog, this, checkpoints),
                List::of,
                this,
                new JobLedger(catalog, this, LedgerLimits.DEFAULT),
                checkpoints,
                new CompositeMeterRegistry());
    }

    /** Answers the tasks that a job asks for, and shows their progress, until the job is {@link #end}ed. See {@link org.reachline.check.Job#watchStaleness}. */
    void drive(
            String id,
            CheckOptions options,
            Consumer<Engine.TaskRequests> job,
            Consumer<Progress> watcher,
            IntConsumer staleness) {
        LedgerEntry entry = new LedgerEntry(new JobRecord(id, id, "", "", options, "", admitted++, 0, 0, false));
        jobs.put(id, new Driven(entry, watcher, staleness));
        DriverId driver = scheduler.admitDriven(entry, NODE);
        work.drive(driver, List.of(), requests -> {
            job.accept(requests);
            // Its result goes straight to its caller.
            return new Engine.Driver(new CompletableFuture<>(), () -> {});
        });
    }

    void end(String id) {
        Driven job = requireNonNull(jobs.remove(id));
        showProgress(id, job);
        job.entry().ended().complete(null);
    }

    @Override
    public void execute(Runnable event) {
        thread.execute(() -> {
            event.run();
            flushAfter(0);
        });
    }

    @Override
    public long nowMillis() {
        return clockMillis.getAsLong();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public boolean isLocal() {
        return true;
    }

    @Override
    public void send(Peer to, Packet packet) {
        throw new IllegalStateException("there is no node " + to.name());
    }

    @Override
    public CompletableFuture<Boolean> isListening(Peer node) {
        return CompletableFuture.completedFuture(false);
    }

    /** Ends all jobs, and with them their attempts. */
    @Override
    public void close() {
        if (thread.isShutdown()) {
            return;
        }
        CompletableFuture.runAsync(
                        () -> {
                            List.copyOf(jobs.keySet()).forEach(this::end);
                            exchange(Map.of());
                            thread.shutdownNow();
                        },
                        thread)
                .join();
    }

    private void tick() {
        work.reportFiles();
        work.reportSightings();
        exchange(work.progress());
        scheduler.review();
        jobs.forEach(this::showProgress);
        jobs.forEach((id, job) -> job.staleness().accept(scheduler.staleness(id)));
        flushAfter(0);
    }

    private void showProgress(String id, Driven job) {
        scheduler.progress(id).ifPresent(job.watcher());
    }

    /** Events that queue up are followed by one dispatch between them. */
    private void flushAfter(long delayMillis) {
        if (!flushQueued) {
            flushQueued = true;
            var _ = thread.schedule(this::flush, delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void flush() {
        flushQueued = false;
        // An attempt's last progress has the rest of its processor time.
        exchange(reports.stream().anyMatch(Report.AttemptEnded.class::isInstance) ? work.progress() : Map.of());
        if (!scheduler.dispatch()) {
            flushAfter(1);
        }
        exchange(Map.of());
    }

    /** Empties both queues. The scheduler hears last, so it knows what memory is in use after all that it has ordered. */
    private void exchange(Map<Long, Progress> progress) {
        do {
            while (!orders.isEmpty()) {
                work.obey((LeaderOrder.OnWork) orders.remove());
            }
            scheduler.hear(
                    NODE,
                    new Vitals(engine.usedMemoryBytes(), Long.MAX_VALUE, false, NodeSpeed.UNKNOWN, progress),
                    reports);
            reports.clear();
        } while (!orders.isEmpty());
    }
}
