package org.reachline.check;

import java.util.concurrent.CompletableFuture;
import org.reachline.model.task.Progress;

/** The check of one model. Thread-safe, and no method blocks. */
public interface Job {
    /** Completes with the final result, whatever it is. It never fails. */
    CompletableFuture<Result> result();

    Progress progress();

    /** Ends the job as cancelled, unless it has ended. */
    void cancel();
}
