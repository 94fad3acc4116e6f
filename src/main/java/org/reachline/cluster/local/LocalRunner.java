package org.reachline.cluster.local;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.reachline.check.Failures;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskStarter;
import org.reachline.cluster.policy.Allocator;
import org.reachline.cluster.policy.Capacity;
import org.reachline.cluster.policy.Demand;
import org.reachline.cluster.policy.RunHistory;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.platform.concurrent.SchedulingThread;

/**
 * Runs tasks on this machine's threads, as the {@link Allocator} shares them. Thread-safe: all its decisions are made on
 * one thread.
 *
 * <p>A task that runs out of memory beside others is run again alone, once no other is needed. One that loses a
 * file is run again from its checkpoint, a few times.
 */
final class LocalRunner implements AutoCloseable {
    private static final long TICK_MILLIS = 50;
    private static final long MOVE_MILLIS = 100;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final TaskStarter planner;
    private final LocalEngine engine;
    private final Capacity capacity;
    private final BooleanSupplier moreJobsComing;
    private final LongSupplier clockMillis;
    private final ScheduledThreadPoolExecutor decisions = new SchedulingThread("local-runner");

    /** The runs that are waiting or running, oldest first. */
    private final Set<LocalRun> runs = new LinkedHashSet<>();

    private final Map<LocalRun, LocalAttempt> running = new LinkedHashMap<>();
    private final Map<LocalAttempt, CompletableFuture<Void>> clearing = new HashMap<>();
    private boolean sharingQueued;

    LocalRunner(
            TaskStarter planner,
            LocalEngine engine,
            int threads,
            long memoryBytes,
            BooleanSupplier moreJobsComing,
            LongSupplier clockMillis) {
        this.planner = planner;
        this.engine = engine;
        this.moreJobsComing = moreJobsComing;
        this.clockMillis = clockMillis;
        capacity = new Capacity(threads, Math.max(1, memoryBytes / threads), MOVE_MILLIS);
        decisions.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
        var _ = decisions.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Starts on a task, which is speculative until it is confirmed. */
    TaskRun start(byte[] task, CheckOptions options, Estimate estimate) {
        RunHistory history = new RunHistory(estimate, clockMillis.getAsLong());
        LocalRun run = new LocalRun(this, task, options, history);
        decide(() -> runs.add(run));
        return run;
    }

    void confirm(LocalRun run) {
        decide(() -> run.confirmed = true);
    }

    void cancel(LocalRun run) {
        run.answer().completeExceptionally(Failures.cancelled());
        decide(() -> Optional.ofNullable(run.attempt).ifPresentOrElse(LocalAttempt::cancel, () -> forget(run)));
    }

    /** Waits briefly for the runs that have ended or were cancelled to clear away their files. */
    @Override
    public void close() {
        CompletableFuture.supplyAsync(() -> clearing.values().toArray(CompletableFuture<?>[]::new), decisions)
                .thenCompose(CompletableFuture::allOf)
                .orTimeout(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null)
                .join();
        decisions.shutdownNow();
    }

    /** Events that queue up are followed by one allocation between them. */
    private void decide(Runnable event) {
        decisions.execute(() -> {
            event.run();
            if (!sharingQueued) {
                sharingQueued = true;
                decisions.execute(this::share);
            }
        });
    }

    private void tick() {
        running.forEach((run, attempt) -> {
            run.crowded = isCrowded(run);
            run.history.observe(attempt.progress(), clockMillis.getAsLong());
            if (run.history.stuck()) {
                run.answer().completeExceptionally(new IllegalStateException(run.history.stuckMessage()));
                attempt.cancel();
            }
        });
        share();
    }

    private void share() {
        sharingQueued = false;
        List<LocalRun> contenders = contenders();
        boolean alone = contenders.size() == 1 && !moreJobsComing.getAsBoolean();
        long nowMillis = clockMillis.getAsLong();
        List<Demand> demands = contenders.stream()
                .map(run -> run.demand(alone, capacity.cores(), nowMillis))
                .toList();
        int[] threads = Allocator.allocate(demands, capacity);
        for (int index = 0; index < threads.length; index++) {
            if (threads[index] != demands.get(index).heldCores()) {
                give(contenders.get(index), threads[index]);
            }
        }
    }

    /** Returns the runs that may have threads now. Before a solitary one starts, the speculative ones are stopped. */
    private List<LocalRun> contenders() {
        List<LocalRun> open = runs.stream()
                .filter(run -> !run.answer().isDone() && (run.attempt == null || !run.attempt.yielding()))
                .toList();
        Optional<LocalRun> solitary = open.stream()
                .filter(run -> run.solitary() && run.confirmed)
                .max(Comparator.comparing(running::containsKey));
        List<LocalRun> others = open.stream().filter(run -> !run.solitary()).toList();
        if (solitary.isEmpty()
                || (!running.containsKey(solitary.get()) && others.stream().anyMatch(run -> run.confirmed))) {
            return others;
        }
        others.stream().filter(running::containsKey).forEach(run -> give(run, 0));
        return solitary.filter(run -> running.keySet().stream().allMatch(run::equals)).stream()
                .toList();
    }

    private void give(LocalRun run, int threads) {
        LocalAttempt attempt = run.attempt;
        if (attempt == null) {
            launch(run, threads);
        } else if (threads == 0) {
            run.suspended = true;
            attempt.suspend();
        } else {
            attempt.resize(threads);
        }
        run.history.hold(threads, clockMillis.getAsLong());
    }

    private void launch(LocalRun run, int threads) {
        run.crowded = isCrowded(run);
        LocalAttempt attempt = new LocalAttempt(planner, engine, run.task, run.options, threads, () -> !run.crowded);
        CompletableFuture<Void> cleared = new CompletableFuture<>();
        run.attempt = attempt;
        running.put(run, attempt);
        clearing.put(attempt, cleared);
        var _ = attempt.answer().thenAcceptAsync(run::complete, decisions);
        var _ = attempt.outOfRoom()
                .thenAccept(failure -> decide(() -> {
                    if (attempt.equals(run.attempt) && hasRemedy(run, failure)) {
                        give(run, 0);
                    }
                }));
        var _ = attempt.clearedAway()
                .thenRun(() -> decide(() -> {
                    ended(run, attempt);
                    clearing.remove(attempt);
                    cleared.complete(null);
                }));
    }

    private void ended(LocalRun run, LocalAttempt attempt) {
        long nowMillis = clockMillis.getAsLong();
        running.remove(run);
        running.keySet().forEach(other -> other.neighbourEnded(nowMillis));
        run.endAttempt();
        run.history.hold(0, nowMillis);
        Optional<Throwable> failure = Optional.ofNullable(
                attempt.answer().handle((_, thrown) -> thrown).join());
        if (failure.filter(thrown -> hasRemedy(run, thrown)).isEmpty() && !attempt.yielding()) {
            failure.ifPresent(run::fail);
        }
        if (failure.isEmpty() || run.answer().isDone()) {
            forget(run);
        }
    }

    private boolean hasRemedy(LocalRun run, Throwable failure) {
        return run.hasRemedyFor(failure, capacity.cores(), isCrowded(run));
    }

    private boolean isCrowded(LocalRun run) {
        return !run.solitary()
                && (running.keySet().stream().anyMatch(other -> !other.equals(run))
                        || run.hadNeighbourJustNow(clockMillis.getAsLong()));
    }

    private void forget(LocalRun run) {
        if (runs.remove(run) && run.leftFiles()) {
            engine.discard(run.task);
        }
    }
}
