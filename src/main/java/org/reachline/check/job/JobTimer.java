package org.reachline.check.job;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.reachline.check.TaskRunner;

/** Acts when a job has not ended within its time limit. Time in which its cluster has no leader does not count. Thread-safe. */
final class JobTimer {
    /** How often it looks while its clock stands still just before the limit. */
    private static final long LEAST_WAIT_MILLIS = 20;

    private final TaskRunner runner;
    private final CompletableFuture<?> ended;
    private final Runnable whenLate;
    private final long deadlineMillis;

    private JobTimer(TaskRunner runner, long millis, CompletableFuture<?> ended, Runnable whenLate) {
        this.runner = runner;
        this.ended = ended;
        this.whenLate = whenLate;
        deadlineMillis = nowMillis() + millis;
    }

    static void start(TaskRunner runner, long millis, CompletableFuture<?> ended, Runnable whenLate) {
        new JobTimer(runner, millis, ended, whenLate).lookAfter(millis);
    }

    private void lookAfter(long millis) {
        var _ = ended.thenApply(_ -> false)
                .completeOnTimeout(true, millis, TimeUnit.MILLISECONDS)
                .thenAccept(underWay -> {
                    if (underWay) {
                        look();
                    }
                });
    }

    private void look() {
        long leftMillis = deadlineMillis - nowMillis();
        if (leftMillis > 0) {
            lookAfter(Math.max(LEAST_WAIT_MILLIS, leftMillis));
        } else {
            whenLate.run();
        }
    }

    private long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) - runner.leaderlessMillis();
    }
}
