package org.reachline.check;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.reachline.model.task.Progress;

/** The check of one model. Thread-safe, and no method blocks. */
public interface Job {
    /** Completes with the final result, whatever it is. It never fails. */
    CompletableFuture<Result> result();

    /** Only a job's scheduler sees this, and not its driver. */
    default Progress progress() {
        return Progress.NONE;
    }

    /** Has a watcher, which must not block, told again and again how stale its work is. That is 0 unless untried jobs go before it, and one more for each turn in vain. */
    default void watchStaleness(IntConsumer watcher) {}

    /** Ends the job as cancelled, unless it has ended. */
    void cancel();
}
