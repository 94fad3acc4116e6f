package org.reachline.check.local;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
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
import org.reachline.task.CheckOptions;

/**
 * Shares this machine's threads and memory among tasks. Thread-safe: all its decisions are made on one thread.
 *
 * <p>Tasks run side by side, one thread each, and explorations grow into the threads that nothing else wants.
 * Speculative tasks use only idle threads, and only briefly. A task that runs out of memory beside others is run again
 * alone. When long explorations hold every thread and others wait, one is suspended and queued again, each time for a
 * longer turn.
 */
final class LocalRunner implements TaskRunner, AutoCloseable {
    private static final long TICK_MILLIS = 50;
    private static final Duration GROW_AFTER = Duration.ofMillis(300);
    private static final Duration SHRINK_AFTER = Duration.ofSeconds(1);
    private static final Duration MAX_SPECULATION = Duration.ofSeconds(1);
    private static final Duration FIRST_TURN = Duration.ofSeconds(5);
    private static final int TURN_GROWTH = 4;

    /** A job asks for its next task within this time, and that task is to find the thread still free. */
    private static final Duration RESUME_AFTER = Duration.ofMillis(200);

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

    private final Planner planner;
    private final LocalEngine engine;
    private final int threads;
    private final BooleanSupplier moreJobsComing;
    private final ScheduledExecutorService decisions = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("local-runner").factory(), new ThreadPoolExecutor.DiscardPolicy());

    private final SequencedSet<LocalRun> needed = new LinkedHashSet<>();
    private final SequencedSet<LocalRun> speculative = new LinkedHashSet<>();
    private final SequencedSet<LocalRun> solitary = new LinkedHashSet<>();
    private final SequencedSet<LocalRun> suspended = new LinkedHashSet<>();
    private final SequencedSet<LocalRun> running = new LinkedHashSet<>();

    /** The runs that were under way when another ran out of memory, and so may have been its victims too. */
    private final Set<LocalRun> crowded = new HashSet<>();

    private long lastWithinLimitNanos = System.nanoTime();
    private long lastTurnoverNanos = System.nanoTime();
    private volatile boolean oneTaskLeft;

    LocalRunner(Planner planner, LocalEngine engine, int threads, BooleanSupplier moreJobsComing) {
        this.planner = planner;
        this.engine = engine;
        this.threads = threads;
        this.moreJobsComing = moreJobsComing;
        var _ = decisions.scheduleWithFixedDelay(this::rebalance, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public TaskRun start(byte[] task, CheckOptions options) {
        LocalRun run = new LocalRun(this, task, options);
        decide(() -> enqueue(run));
        return run;
    }

    void confirm(LocalRun run) {
        decide(() -> {
            boolean waiting = speculative.remove(run) || (run.parked && !running.contains(run));
            run.confirmed = true;
            run.parked = false;
            if (waiting) {
                enqueue(run);
            }
        });
    }

    void cancel(LocalRun run) {
        run.answer().completeExceptionally(Failures.cancelled());
        decide(() -> {
            List.of(needed, speculative, solitary, suspended).forEach(queue -> queue.remove(run));
            run.stopAttempt();
        });
    }

    /** Waits briefly for cancelled runs to clear away their files. */
    @Override
    public void close() {
        CompletableFuture.supplyAsync(
                        () -> running.stream()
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

    private void enqueue(LocalRun run) {
        if (!run.answer().isDone() && !run.parked) {
            (run.solitary ? solitary : run.confirmed ? needed : speculative).add(run);
        }
    }

    private void admit() {
        boolean reserved = running.stream().anyMatch(run -> run.solitary);
        oneTaskLeft = running.size() + needed.size() + speculative.size() + solitary.size() + suspended.size() == 1;
        while (!reserved && running.size() < threads && !needed.isEmpty()) {
            launch(needed.removeFirst());
        }
        if (running.isEmpty() && !solitary.isEmpty()) {
            launch(solitary.removeFirst());
        } else if (!reserved && solitary.isEmpty()) {
            while (threadsInUse() < threads && !speculative.isEmpty()) {
                launch(speculative.removeFirst());
            }
        }
        long excess = solitary.isEmpty()
                ? needed.size() - running.stream().filter(run -> run.yielding).count()
                : threads;
        running.reversed().stream()
                .filter(run -> !run.confirmed && !run.yielding)
                .limit(Math.max(0, excess))
                .forEach(this::preempt);
    }

    private void launch(LocalRun run) {
        running.add(run);
        lastTurnoverNanos = System.nanoTime();
        boolean resumes = run.turnsUsed > 0;
        run.attempt = planner.start(run.task, run.options, () -> threadsFor(run), () -> {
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
        lastTurnoverNanos = System.nanoTime();
        running.forEach(LocalRun::neighbourEnded);
        boolean hadNeighbours = crowded.remove(run) || !running.isEmpty() || run.hadNeighbourJustNow();
        boolean yielded = run.yielding;
        run.yielding = false;
        run.attempt = null;
        run.exploration = null;
        if (failure == null) {
            run.answer().complete(answer);
        } else if (yielded && run.turnsUsed > 0 && !run.answer().isDone()) {
            suspended.add(run);
        } else if (yielded) {
            enqueue(run);
        } else if (Failures.isOutOfMemory(failure) && hadNeighbours && !run.solitary) {
            crowded.addAll(running);
            run.solitary = true;
            run.parked = !run.confirmed;
            enqueue(run);
        } else {
            run.answer().completeExceptionally(failure);
        }
    }

    private void preempt(LocalRun run) {
        run.yielding = true;
        run.stopAttempt();
    }

    private void rebalance() {
        List<LocalRun> exploring = new ArrayList<>();
        for (LocalRun run : running) {
            if (run.confirmed && run.exploration != null) {
                exploring.add(run);
            } else if (!run.confirmed && !run.yielding && run.exploredFor().compareTo(MAX_SPECULATION) > 0) {
                run.parked = true;
                preempt(run);
            }
        }
        takeTurns(exploring);
        int idle = threads - threadsInUse();
        lastWithinLimitNanos = idle >= 0 ? System.nanoTime() : lastWithinLimitNanos;
        boolean overbooked = System.nanoTime() - lastWithinLimitNanos > SHRINK_AFTER.toNanos();
        int share = (threads - running.size() + exploring.size()) / Math.max(1, exploring.size());
        for (LocalRun run : exploring) {
            boolean grow = share >= 2 * run.threads() && share - run.threads() <= idle && !hasWaiting();
            boolean shrink = overbooked && share < run.threads();
            if ((grow || shrink) && !run.yielding && run.exploredFor().compareTo(GROW_AFTER) > 0) {
                idle -= share - run.threads();
                requireNonNull(run.exploration).resize(share);
            }
        }
    }

    private void takeTurns(List<LocalRun> exploring) {
        Duration stalled = Duration.ofNanos(System.nanoTime() - lastTurnoverNanos);
        if (running.size() < threads && !suspended.isEmpty()) {
            if (stalled.compareTo(RESUME_AFTER) > 0) {
                enqueue(suspended.removeFirst());
                admit();
            }
        } else if (hasWaiting() && running.stream().noneMatch(run -> run.yielding || run.solitary)) {
            endLongTurn(exploring, stalled);
        }
    }

    private boolean hasWaiting() {
        return !needed.isEmpty() || !suspended.isEmpty();
    }

    /** The last to start gives way, since it has the least to save. */
    private void endLongTurn(List<LocalRun> exploring, Duration stalled) {
        for (LocalRun run : exploring.reversed()) {
            Duration turn = FIRST_TURN.multipliedBy(LongMath.pow(TURN_GROWTH, run.turnsUsed));
            if (stalled.compareTo(turn) > 0 && run.exploredFor().compareTo(turn) > 0) {
                run.turnsUsed++;
                run.yielding = true;
                requireNonNull(run.exploration).suspend();
                return;
            }
        }
    }

    private int threadsInUse() {
        return running.stream().mapToInt(LocalRun::threads).sum();
    }
}
