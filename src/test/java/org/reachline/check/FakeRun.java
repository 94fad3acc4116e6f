package org.reachline.check;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.model.task.Progress;

/** A planner's run that explores at once, and that answers or fails when a test says so, its exploration fails or it is cancelled. */
public record FakeRun(
        FakeExploration exploration,
        CompletableFuture<Answer> answer,
        BlockingQueue<Integer> sizes,
        AtomicReference<Progress> shown,
        CompletableFuture<Answer> counted)
        implements TaskRun {
    public FakeRun(Exploration exploration) {
        this(
                (FakeExploration) exploration,
                new CompletableFuture<>(),
                new LinkedBlockingQueue<>(),
                new AtomicReference<>(Progress.NONE),
                new CompletableFuture<>());
        var _ = exploration.outcome().exceptionally(failure -> {
            answer.completeExceptionally(failure);
            return null;
        });
    }

    @Override
    public Progress progress() {
        return shown.get();
    }

    @Override
    public Optional<Answer> interim() {
        return Optional.ofNullable(counted.getNow(null));
    }

    @Override
    public void resize(List<Assignment.Member> members) {
        sizes.add(members.stream().mapToInt(Assignment.Member::threads).sum());
    }

    @Override
    public void cancel() {
        answer.completeExceptionally(Failures.cancelled());
        exploration.cancel();
    }
}
