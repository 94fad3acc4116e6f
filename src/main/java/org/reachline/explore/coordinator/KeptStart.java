package org.reachline.explore.coordinator;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.reachline.explore.Assignment;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.SearchSession;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.states.part.GraphManifest;

/**
 * Tells whether a task with claims can take its states from a kept graph, so that its owners load them and search nothing. If a part is
 * lost, or too large to load even with the states on disk, the task is searched after all. Used by the coordinator's thread.
 */
final class KeptStart {
    /** Fewer parts than these are not worth an owner. */
    private static final int PARTS_PER_OWNER = 4;

    /** Loaded states do not move, so the group has this long to grow first. */
    private static final long GROWING_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final SearchSession session;
    private final Waves waves;
    private final SearchControl handle;
    private Optional<GraphManifest> graph = Optional.empty();
    private boolean lost;

    KeptStart(SearchSession session, Waves waves, SearchControl handle) {
        this.session = session;
        this.waves = waves;
        this.handle = handle;
    }

    /** Looks for a graph. A task without claims has no use for its states once they are counted. */
    void lookUp(Actor coordinator, CheckOptions options, Runnable then) {
        Task task = session.space().task();
        if (task.claims().isEmpty()) {
            then.run();
            return;
        }
        coordinator.await(
                session.environment().onShelf(shelf -> shelf.graphFor(task, options)),
                found -> {
                    graph = found;
                    awaitOwners(session.nanoTime() + GROWING_NANOS, then);
                },
                _ -> then.run());
    }

    Optional<GraphManifest> graph() {
        return graph;
    }

    /** Returns how many owners should load the graph: as many as its search had use for. */
    int owners() {
        return graph.map(kept -> Math.clamp(kept.parts().size() / PARTS_PER_OWNER, 1, kept.owners()))
                .orElse(1);
    }

    /** Does without the graph from now on, and returns whether there was one. */
    boolean giveUp() {
        boolean had = graph.isPresent();
        graph = Optional.empty();
        return had;
    }

    void losePart() {
        lost = true;
        giveUp();
    }

    /** Whether the graph should be kept anew. */
    boolean isLost() {
        return lost;
    }

    private void awaitOwners(long deadlineNanos, Runnable then) {
        int threads =
                handle.members().stream().mapToInt(Assignment.Member::threads).sum();
        if (owners() == 1 || threads >= owners() || session.nanoTime() - deadlineNanos >= 0) {
            then.run();
        } else {
            handle.show(new Progress(0, 0, Progress.Phase.PREPARING, 0, owners(), 0));
            waves.after(LOOK_NANOS, () -> awaitOwners(deadlineNanos, then));
        }
    }
}
