package org.reachline.check.local;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Failures;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.task.Outcome;
import org.reachline.task.Progress;
import org.reachline.task.Work;

/** An exploration whose number of threads can change: it is suspended, and resumes on the new number. Thread-safe. */
final class ElasticExploration implements Exploration {
    private final IntFunction<Exploration> engine;
    private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private @Nullable Exploration attempt;
    private int threads;
    private long attemptStartNanos = System.nanoTime();
    private boolean resizing;
    private boolean handedOver;
    private boolean cancelled;

    /** If it {@code resumes}, it carries on what the same run explored before it was suspended. */
    ElasticExploration(IntFunction<Exploration> engine, int threads, boolean resumes) {
        handedOver = resumes;
        this.engine = engine;
        this.threads = threads;
    }

    /** Starts the next attempt. The engine is never called under a lock. */
    void begin() {
        Exploration next;
        try {
            next = engine.apply(threads());
        } catch (RuntimeException failure) {
            outcome.completeExceptionally(failure);
            return;
        }
        boolean unwanted;
        synchronized (this) {
            attempt = next;
            attemptStartNanos = System.nanoTime();
            resizing = false;
            unwanted = cancelled;
        }
        if (unwanted) {
            next.cancel();
        }
        var _ = next.outcome().whenComplete(this::ended);
    }

    synchronized int threads() {
        return threads;
    }

    /** Returns how long it has run on its present number of threads. */
    synchronized Duration settledFor() {
        return resizing || attempt == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - attemptStartNanos);
    }

    void resize(int newThreads) {
        synchronized (this) {
            threads = newThreads;
            resizing = true;
            handedOver = true;
        }
        suspend();
    }

    @Override
    public CompletableFuture<Outcome> outcome() {
        return outcome;
    }

    @Override
    public Progress progress() {
        return attempt().map(Exploration::progress).orElse(Progress.NONE);
    }

    @Override
    public void resize(List<Assignment.Member> members) {
        resize(members.getFirst().threads());
    }

    @Override
    public void suspend() {
        attempt().ifPresent(Exploration::suspend);
    }

    @Override
    public void cancel() {
        synchronized (this) {
            cancelled = true;
        }
        attempt().ifPresent(Exploration::cancel);
    }

    private synchronized Optional<Exploration> attempt() {
        return Optional.ofNullable(attempt);
    }

    private void ended(Outcome answer, @Nullable Throwable failure) {
        if (failure == null) {
            outcome.complete(wasHandedOver() ? withoutResumption(answer) : answer);
        } else if (Failures.cause(failure) instanceof InterruptedAttemptException && isResizing()) {
            Thread.ofPlatform().daemon().name("resume").start(this::begin);
        } else {
            outcome.completeExceptionally(Failures.cause(failure));
        }
    }

    private synchronized boolean wasHandedOver() {
        return handedOver;
    }

    private synchronized boolean isResizing() {
        return resizing;
    }

    /** States that were handed from one attempt to the next were explored by this run, not saved from a failure. */
    private static Outcome withoutResumption(Outcome answer) {
        Work work = answer.work();
        Work own = work.plus(new Work(work.resumedStates(), 0, 0, 0, -work.resumedStates(), 0));
        return answer.withWork(own);
    }
}
