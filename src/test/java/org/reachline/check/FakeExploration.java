package org.reachline.check;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;

/** An exploration that ends when a test completes its outcome, or when it is cancelled. */
public record FakeExploration(int threads, CompletableFuture<Outcome> outcome, CompletableFuture<Boolean> suspended)
        implements Exploration {
    public FakeExploration(int threads) {
        this(threads, new CompletableFuture<>(), new CompletableFuture<>());
    }

    @Override
    public Progress progress() {
        return Progress.NONE;
    }

    @Override
    public void resize(List<Assignment.Member> members) {}

    @Override
    public void suspend() {
        suspended.complete(true);
    }

    @Override
    public void cancel() {
        outcome.completeExceptionally(Failures.cancelled());
    }
}
