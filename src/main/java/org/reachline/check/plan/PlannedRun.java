package org.reachline.check.plan;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.task.Progress;

/** The planner's work on one task, as others see it. It starts at most one exploration. Thread-safe. */
final class PlannedRun implements TaskRun {
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private final Function<List<Assignment.Member>, Exploration> explorer;
    private final long startNanos = System.nanoTime();
    private volatile List<Assignment.Member> members;
    private volatile @Nullable Exploration exploration;
    private volatile boolean cancelled;

    PlannedRun(List<Assignment.Member> members, Function<List<Assignment.Member>, Exploration> explorer) {
        this.members = members;
        this.explorer = explorer;
    }

    @Override
    public CompletableFuture<Answer> answer() {
        return answer;
    }

    @Override
    public Progress progress() {
        Exploration started = exploration;
        return started == null
                ? new Progress(0, 0, Progress.Phase.COMPOSING, (System.nanoTime() - startNanos) / 1_000_000, 1, 0)
                : started.progress();
    }

    @Override
    public synchronized void resize(List<Assignment.Member> group) {
        members = group;
        Exploration started = exploration;
        if (started != null) {
            started.resize(group);
        }
    }

    int cores() {
        return members.stream().mapToInt(Assignment.Member::threads).sum();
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
            List<Assignment.Member> group = members;
            started = explorer.apply(group);
            synchronized (this) {
                exploration = started;
                if (!group.equals(members)) {
                    started.resize(members);
                }
            }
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
