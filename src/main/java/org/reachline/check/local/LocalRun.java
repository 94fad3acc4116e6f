package org.reachline.check.local;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.TaskRun;
import org.reachline.task.CheckOptions;
import org.reachline.task.Progress;

/**
 * A task in the hands of a {@link LocalRunner}, whose thread alone reads and writes its fields unless they are
 * volatile.
 */
final class LocalRun implements TaskRun {
    /** A failure for want of memory may take this long to arrive, and its cause may have ended meanwhile. */
    private static final Duration FAILURE_DELAY = Duration.ofSeconds(5);

    final byte[] task;
    final CheckOptions options;
    boolean confirmed;

    /** It was stopped while speculative, and starts again only once it is confirmed. */
    boolean parked;

    /** It ran out of memory beside others, and starts again only when it has the machine to itself. */
    volatile boolean solitary;

    /** Its present attempt has been told to stop, and it will be queued again. */
    boolean yielding;

    /** How often it was suspended to let others run. */
    int turnsUsed;

    volatile @Nullable TaskRun attempt;
    volatile @Nullable ElasticExploration exploration;

    private final LocalRunner runner;
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private final Stopwatch sinceNeighbour = Stopwatch.createUnstarted();

    LocalRun(LocalRunner runner, byte[] task, CheckOptions options) {
        this.runner = runner;
        this.task = task;
        this.options = options;
    }

    int threads() {
        ElasticExploration started = exploration;
        return started == null ? 1 : started.threads();
    }

    /** Returns how long it has explored on its present number of threads. */
    Duration exploredFor() {
        ElasticExploration started = exploration;
        return started == null || started.outcome().isDone() ? Duration.ZERO : started.settledFor();
    }

    void neighbourEnded() {
        sinceNeighbour.reset().start();
    }

    boolean hadNeighbourJustNow() {
        return sinceNeighbour.isRunning() && sinceNeighbour.elapsed().compareTo(FAILURE_DELAY) < 0;
    }

    /** Stops its attempt, so that it is queued again. */
    void preempt() {
        yielding = true;
        stopAttempt();
    }

    void stopAttempt() {
        TaskRun started = attempt;
        if (started != null) {
            started.cancel();
        }
    }

    @Override
    public CompletableFuture<Answer> answer() {
        return answer;
    }

    @Override
    public Progress progress() {
        TaskRun started = attempt;
        return started == null ? Progress.NONE : started.progress();
    }

    @Override
    public void confirm() {
        runner.confirm(this);
    }

    @Override
    public void cancel() {
        runner.cancel(this);
    }
}
