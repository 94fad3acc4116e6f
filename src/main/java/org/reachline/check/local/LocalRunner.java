package org.reachline.check.local;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.check.plan.Planner;
import org.reachline.concurrent.SchedulingThread;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.task.CheckOptions;

/**
 * Shares this machine's threads and memory among tasks. Thread-safe: all its decisions are made on one thread.
 *
 * <p>Tasks run side by side, one thread each, until {@link ThreadShares} or {@link Turns} says otherwise. Speculative
 * tasks use only idle threads. A task that runs out of memory beside others is run again alone.
 */
final class LocalRunner implements TaskRunner, AutoCloseable {
    private static final long TICK_MILLIS = 50;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final Planner planner;
    private final LocalEngine engine;
    private final int threads;
    private final BooleanSupplier moreJobsComing;
    private final ScheduledThreadPoolExecutor decisions = new SchedulingThread("local-runner");

    private final WaitingRuns waiting = new WaitingRuns();
    private final RunningRuns running = new RunningRuns();
    /** The runs that were under way when another ran out of memory, and so may have been its victims too. */
    private final Set<LocalRun> crowded = new HashSet<>();

    private volatile boolean oneTaskLeft;

    LocalRunner(Planner planner, LocalEngine engine, int threads, BooleanSupplier moreJobsComing) {
        this.planner = planner;
        this.engine = engine;
        this.threads = threads;
        this.moreJobsComing = moreJobsComing;
        decisions.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
        Turns turns = new Turns(threads, running, waiting);
        ThreadShares shares = new ThreadShares(threads, running, waiting);
        Runnable tick = () -> {
            turns.advance();
            admit();
            shares.adjust();
        };
        var _ = decisions.scheduleWithFixedDelay(tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public TaskRun start(byte[] task, CheckOptions options) {
        LocalRun run = new LocalRun(this, task, options);
        decide(() -> waiting.add(run));
        return run;
    }

    void confirm(LocalRun run) {
        decide(() -> {
            boolean idle = waiting.speculative.remove(run) || (run.parked && !running.all.contains(run));
            run.confirmed = true;
            run.parked = false;
            if (idle) {
                waiting.add(run);
            }
        });
    }

    void cancel(LocalRun run) {
        run.answer().completeExceptionally(Failures.cancelled());
        decide(() -> {
            waiting.remove(run);
            run.stopAttempt();
        });
    }

    /** Waits briefly for cancelled runs to clear away their files. */
    @Override
    public void close() {
        CompletableFuture.supplyAsync(
                        () -> running.all.stream()
                                .map(run -> requireNonNull(run.attempt).answer())
                                .toArray(CompletableFuture<?>[]::new),
                        decisions)
                .thenCompose(CompletableFuture::allOf)
                .orTimeout(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null)
                .join();
        decisions.shutdownNow();
    }

    private void decide(Runnable event) {
        decisions.execute(() -> {
            event.run();
            admit();
        });
    }

    private void admit() {
        boolean reserved = running.all.stream().anyMatch(run -> run.solitary);
        oneTaskLeft = running.all.size() + waiting.size() == 1;
        while (!reserved && running.all.size() < threads && !waiting.needed.isEmpty()) {
            launch(waiting.needed.removeFirst());
        }
        if (running.all.isEmpty() && !waiting.solitary.isEmpty()) {
            launch(waiting.solitary.removeFirst());
        } else if (!reserved && waiting.solitary.isEmpty()) {
            while (running.threadsInUse() < threads && !waiting.speculative.isEmpty()) {
                launch(waiting.speculative.removeFirst());
            }
        }
        long excess = waiting.solitary.isEmpty()
                ? waiting.needed.size()
                        - running.all.stream().filter(run -> run.yielding).count()
                : threads;
        running.all.reversed().stream()
                .filter(run -> !run.confirmed && !run.yielding)
                .limit(Math.max(0, excess))
                .forEach(LocalRun::preempt);
    }

    private void launch(LocalRun run) {
        running.add(run);
        boolean resumes = run.turnsUsed > 0;
        run.attempt = planner.start(run.task, run.options, LocalExplorer.group(threadsFor(run)), _ -> {
            ElasticExploration exploration = new ElasticExploration(
                    count -> engine.start(run.task, run.options, count), threadsFor(run), resumes);
            run.exploration = exploration;
            exploration.begin();
            return exploration;
        });
        var _ = run.attempt.answer().whenComplete((answer, failure) -> decide(() -> ended(run, answer, failure)));
    }

    private int threadsFor(LocalRun run) {
        boolean alone = run.solitary || (oneTaskLeft && !moreJobsComing.getAsBoolean());
        return run.exploration == null && alone ? threads : run.threads();
    }

    private void ended(LocalRun run, Answer answer, @Nullable Throwable failure) {
        running.remove(run);
        boolean hadNeighbours = crowded.remove(run) || !running.all.isEmpty() || run.hadNeighbourJustNow();
        boolean yielded = run.yielding;
        run.yielding = false;
        run.attempt = null;
        run.exploration = null;
        if (failure == null) {
            run.answer().complete(answer);
        } else if (yielded && run.turnsUsed > 0 && !run.answer().isDone()) {
            waiting.suspended.add(run);
        } else if (yielded) {
            waiting.add(run);
        } else if (Failures.isOutOfMemory(failure) && hadNeighbours && !run.solitary) {
            crowded.addAll(running.all);
            run.solitary = true;
            run.parked = !run.confirmed;
            waiting.add(run);
        } else {
            run.answer().completeExceptionally(failure);
        }
    }
}
