package org.reachline.cluster.local;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.reachline.check.Answer;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskStarter;
import org.reachline.explore.Exploration;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;

/** The planner's run on one task, from its start until it ends or is suspended. Only the runner's thread uses it. */
final class LocalAttempt {
    private final CompletableFuture<Exploration> exploration = new CompletableFuture<>();
    private final TaskRun planned;
    private boolean yielding;

    LocalAttempt(
            TaskStarter planner,
            LocalEngine engine,
            byte[] task,
            CheckOptions options,
            int threads,
            BooleanSupplier maySpill) {
        planned = planner.start(task, options, LocalExplorer.group(threads), members -> {
            exploration.complete(engine.start(task, options, members.getFirst().threads(), maySpill));
            return exploration.join();
        });
    }

    /** Any thread may call this, {@link #progress}, {@link #sightings} and {@link #interim}. */
    CompletableFuture<Answer> answer() {
        return planned.answer();
    }

    Progress progress() {
        return planned.progress();
    }

    List<Sighting> sightings() {
        return planned.sightings();
    }

    Optional<Answer> interim() {
        return planned.interim();
    }

    CompletableFuture<Throwable> outOfRoom() {
        return planned.outOfRoom();
    }

    /** Completes once its exploration has let go of its memory and files, which may be after the answer. */
    CompletableFuture<Void> clearedAway() {
        return planned.answer()
                .handle((_, _) -> exploration.isDone())
                .thenCompose(explored -> explored
                        ? exploration.join().outcome().<Void>handle((_, _) -> null)
                        : CompletableFuture.<Void>completedFuture(null));
    }

    /** Whether it has been told to stop, so that its run waits again. */
    boolean yielding() {
        return yielding;
    }

    void resize(int threads) {
        planned.resize(LocalExplorer.group(threads));
    }

    /** Stops at a checkpoint if it explores, and at once otherwise. */
    void suspend() {
        yielding = true;
        if (exploration.isDone()) {
            exploration.join().suspend();
            var _ = exploration.join().outcome().exceptionally(_ -> {
                planned.cancel();
                return null;
            });
        } else {
            planned.cancel();
        }
    }

    void cancel() {
        planned.cancel();
    }
}
