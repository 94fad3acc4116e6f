package org.reachline.check.plan;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.explore.Exploration;
import org.reachline.task.Progress;

/** The planner's work on one task, as others see it. It starts at most one exploration. Thread-safe. */
final class PlannedRun implements TaskRun {
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private final Supplier<Exploration> explorer;
    private volatile @Nullable Exploration exploration;
    private volatile boolean cancelled;

    PlannedRun(Supplier<Exploration> explorer) {
        this.explorer = explorer;
    }

    @Override
    public CompletableFuture<Answer> answer() {
        return answer;
    }

    @Override
    public Progress progress() {
        Exploration started = exploration;
        return started == null ? Progress.NONE : started.progress();
    }

    @Override
    public void cancel() {
        cancelled = true;
        stopExploring();
    }

    void throwIfCancelled() {
        if (cancelled) {
            throw Failures.cancelled();
        }
    }

    boolean exploring() {
        return exploration != null;
    }

    /** Returns the exploration, which starts now if it has not. Only the planning thread calls this. */
    Exploration explore() {
        throwIfCancelled();
        Exploration started = exploration;
        if (started == null) {
            started = explorer.get();
            exploration = started;
            throwIfCancelled();
        }
        return started;
    }

    Answer awaitExploration() {
        return new Answer(explore().outcome().join(), Source.EXPLORED, List.of());
    }

    void stopExploring() {
        Exploration started = exploration;
        if (started != null && !started.outcome().isDone()) {
            started.cancel();
        }
    }
}
