package org.reachline.cluster.local;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.reachline.check.Failures;
import org.reachline.check.TaskStarter;
import org.reachline.cluster.engine.ParkedRuns;
import org.reachline.cluster.engine.PlannedAttempt;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.cluster.worker.TaskEngine;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.platform.memory.MemoryPool;

/** Works on the tasks of a local check. Its checkpoints are kept where a later check finds them. Thread-safe. */
final class LocalEngine implements TaskEngine {
    private static final Duration CLEARING_TIMEOUT = Duration.ofSeconds(10);

    private final TaskStarter planner;
    private final Explorations explorer;
    private final Consumer<byte[]> discarder;
    private final MemoryPool memory;
    private final ParkedRuns parking;

    /** By attempt. Each completes once an exploration has let go of its memory and files, which may be after its attempt has ended. */
    private final Map<Long, CompletableFuture<?>> exploring = new ConcurrentHashMap<>();

    /** The tasks that may have a checkpoint, by their runs. Other explorations delete their own files. */
    private final Map<String, byte[]> interrupted = new ConcurrentHashMap<>();

    /** See {@link org.reachline.explore.node.LocalExplorer#start(Assignment, boolean, Consumer)}. */
    interface Explorations {
        Exploration start(Assignment assignment, boolean first, Consumer<byte[]> saved);
    }

    LocalEngine(TaskStarter planner, Explorations explorer, Consumer<byte[]> discarder, MemoryPool memory) {
        this.planner = planner;
        this.explorer = explorer;
        this.discarder = discarder;
        this.memory = memory;
        parking = new ParkedRuns(memory);
    }

    @Override
    public Engine.Coordinator start(AttemptSpec attempt, CheckpointLog checkpoints) {
        return new PlannedAttempt(attempt, planner, parking, assignment -> {
            Exploration exploration = explorer.start(assignment, attempt.afterFailure(), entry -> {
                var _ = checkpoints.commit(entry);
            });
            CompletableFuture<?> cleared = exploration.outcome().exceptionally(failure -> {
                if (Failures.cause(failure) instanceof InterruptedAttemptException) {
                    interrupted.put(assignment.run(), assignment.task());
                }
                return null;
            });
            exploring.put(attempt.number(), cleared);
            var _ = cleared.thenRun(() -> exploring.remove(attempt.number()));
            return exploration;
        });
    }

    /** Every attempt is coordinated here, and has ended with its coordinator. */
    @Override
    public void abort(String run, long attempt) {}

    @Override
    public Set<String> storedRuns() {
        return interrupted.keySet();
    }

    @Override
    public Set<String> parkedRuns() {
        return parking.tasks();
    }

    @Override
    public void discard(String run) {
        parking.discard(run);
        Optional.ofNullable(interrupted.remove(run)).ifPresent(discarder);
    }

    @Override
    public long usedMemoryBytes() {
        return memory.usedBytes();
    }

    /** Waits briefly for the explorations that were told to end, and deletes the checkpoints that are left. */
    void clearAway() {
        parking.endAll();
        CompletableFuture.allOf(exploring.values().toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, CLEARING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        storedRuns().forEach(this::discard);
    }
}
