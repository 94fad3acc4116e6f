package org.reachline.tools.warmup;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.reachline.check.RunRole;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;

/** Stands in for the leader: gives each task one attempt, one task after the other. Thread-safe. */
final class PracticeTasks implements Engine.TaskRequests {
    static final String OWNER = "practice";

    private static final CheckpointLog FORGETFUL = new CheckpointLog() {
        @Override
        public List<byte[]> entries() {
            return List.of();
        }

        @Override
        public CompletableFuture<Void> commit(byte[] entry) {
            return CompletableFuture.completedFuture(null);
        }
    };

    private final List<Assignment.Member> members;
    private final List<Engine> engines;
    private final Set<String> wanted = new HashSet<>();
    private final Map<String, Engine.Coordinator> running = new HashMap<>();
    private CompletableFuture<?> last = CompletableFuture.completedFuture(null);
    private long attempts;

    /** Takes the engine of each member. The first one coordinates. */
    PracticeTasks(List<Assignment.Member> members, List<Engine> engines) {
        this.members = members;
        this.engines = engines;
    }

    @Override
    public synchronized CompletableFuture<LeaderOrder.Reply> ask(TaskSpec task, boolean needed) {
        wanted.add(task.run());
        CompletableFuture<TaskEnding> ending = last.thenComposeAsync(_ -> attempt(task));
        last = ending;
        return ending.thenApply(ended -> new LeaderOrder.Reply(OWNER, task.run(), ended, false));
    }

    @Override
    public void confirm(String run) {}

    @Override
    public synchronized void withdraw(String run) {
        wanted.remove(run);
        Optional.ofNullable(running.get(run)).ifPresent(Engine.Coordinator::cancel);
    }

    /** Completes once the attempt under way has ended, and so writes nothing more. */
    synchronized CompletableFuture<?> withdrawAll() {
        wanted.clear();
        List.copyOf(running.values()).forEach(Engine.Coordinator::cancel);
        return last;
    }

    private synchronized CompletableFuture<TaskEnding> attempt(TaskSpec task) {
        if (!wanted.remove(task.run())) {
            return CompletableFuture.completedFuture(new TaskEnding.Interrupted("withdrawn"));
        }
        List<Assignment.Member> group =
                members.subList(0, Math.max(1, task.options().spread()));
        // The tasks that leave a choice are small enough to compose.
        RunRole role = task.race() == null ? RunRole.forcedBy(task.options()) : RunRole.COMPOSITION;
        AttemptSpec attempt = new AttemptSpec(OWNER, task, ++attempts, group, List.of(), role, false, false);
        Engine.Coordinator coordinator = engines.getFirst().start(attempt, FORGETFUL);
        running.put(task.run(), coordinator);
        return coordinator.ending().whenCompleteAsync((_, _) -> drop(attempt));
    }

    private synchronized void drop(AttemptSpec attempt) {
        running.remove(attempt.task().run());
        engines.forEach(engine -> engine.abort(attempt.task().run(), attempt.number()));
    }
}
