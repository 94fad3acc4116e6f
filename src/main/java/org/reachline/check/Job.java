package org.reachline.check;

import java.util.concurrent.CompletableFuture;
import org.reachline.model.task.Progress;

/** The check of one model. Thread-safe, and no method blocks. */
public interface Job {
    /** Completes with the final result, whatever it is. It never fails. */
    CompletableFuture<Result> result();

    /** Only a job's scheduler sees this, and not its driver. */
    default Progress progress() {
        return Progress.NONE;
    }

    /** Completes if it has worked in vain for so long that untried jobs go before it. */
    default CompletableFuture<Void> setAside() {
        return new CompletableFuture<>();
    }

    /** Ends the job as cancelled, unless it has ended. */
    void cancel();
}
