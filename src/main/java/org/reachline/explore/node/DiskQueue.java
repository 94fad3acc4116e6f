package org.reachline.explore.node;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs the reads, writes and deletions of all runs, and knows when those of one have ended. Thread-safe. */
final class DiskQueue {
    private final Executor threads;
    private final SetMultimap<String, CompletableFuture<Void>> unfinished =
            Multimaps.synchronizedSetMultimap(HashMultimap.create());

    DiskQueue(Executor threads) {
        this.threads = threads;
    }

    Executor of(String run) {
        return action -> {
            CompletableFuture<Void> done = CompletableFuture.runAsync(action, threads);
            unfinished.put(run, done);
            var _ = done.whenComplete((_, _) -> unfinished.remove(run, done));
        };
    }

    /** Completes once all that was queued for a run until now has ended. Only then is its folder safe to delete. */
    CompletableFuture<Void> drained(String run) {
        return CompletableFuture.allOf(unfinished.get(run).toArray(CompletableFuture<?>[]::new))
                .exceptionally(_ -> null);
    }
}
