package org.reachline.cluster.engine;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.reachline.check.TaskRun;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.platform.memory.MemoryPool;

/**
 * The proofs and compositions that have given up their cores on this node, and stand still where they were. The next attempt here goes on with
 * one and loses nothing. They give way to any work that needs their memory, and then begin again from what they have stored. Thread-safe.
 */
public final class ParkedRuns {
    /** They may have this part of the heap for what no account pays for, such as their models. */
    private static final int HEAP_DIVISOR = 4;

    /** The least that one is reckoned at, and what it takes for each byte of its task. See {@code journal/all-work-takes-turns.md}. */
    private static final long LEAST_BYTES = 8 << 20;

    private static final long BYTES_PER_TASK_BYTE = 300;

    /** A run that is ended frees its memory in far less than this. */
    private static final long ENDING_MILLIS = 2_000;

    private record Parked(String task, long attempt, long heapBytes, boolean decides, TaskRun run) {}

    private final MemoryPool memory;
    private final long roomBytes;

    /** By their {@link AttemptSpec#runName}. */
    private final SequencedMap<String, Parked> parked = new LinkedHashMap<>();

    private boolean isLeaving;

    public ParkedRuns(MemoryPool memory) {
        this(memory, Runtime.getRuntime().maxMemory());
    }

    ParkedRuns(MemoryPool memory, long heapBytes) {
        this.memory = memory;
        roomBytes = heapBytes / HEAP_DIVISOR;
        memory.reclaimFrom(this::endLatest);
    }

    /** Tells whether it could be parked, and had room. */
    synchronized boolean park(AttemptSpec attempt, int taskBytes, TaskRun run) {
        long heapBytes = LEAST_BYTES + BYTES_PER_TASK_BYTE * taskBytes;
        long takenBytes = parked.values().stream().mapToLong(Parked::heapBytes).sum();
        if (isLeaving || run.stopSignal().isEmpty() || memory.isTight(0) || takenBytes + heapBytes > roomBytes) {
            return false;
        }
        run.stopSignal().get().park();
        Optional.ofNullable(parked.put(
                        attempt.runName(),
                        new Parked(
                                attempt.task().run(),
                                attempt.number(),
                                heapBytes,
                                attempt.task().decides(),
                                run)))
                .ifPresent(earlier -> earlier.run.cancel());
        return true;
    }

    /** Lets the parked run go on that an attempt is for, if there is one. */
    synchronized Optional<TaskRun> resume(AttemptSpec attempt) {
        Optional<TaskRun> found =
                Optional.ofNullable(parked.remove(attempt.runName())).map(Parked::run);
        found.ifPresent(run -> {
            run.stopSignal().orElseThrow().resume();
            run.resize(attempt.members());
        });
        return found;
    }

    /** Returns the names of their tasks. */
    public synchronized Set<String> tasks() {
        return parked.values().stream().map(Parked::task).collect(Collectors.toSet());
    }

    /** Ends those of a task that nobody waits for. */
    public void discard(String task) {
        end((_, one) -> one.task.equals(task));
    }

    /** Ends a run that an attempt before this one has left, since it has gone on elsewhere. */
    public void abort(String runName, long attempt) {
        end((name, one) -> name.equals(runName) && one.attempt < attempt);
    }

    /** No further turn comes to a node that leaves. So it parks no more, its proofs end, and its compositions save their work and end. */
    synchronized void beginToLeave() {
        isLeaving = true;
        end((_, one) -> one.decides);
        for (Parked composition : parked.values()) {
            composition.run.suspendComposing();
            composition.run.stopSignal().orElseThrow().resume();
        }
    }

    public void endAll() {
        end((_, _) -> true);
    }

    private synchronized void end(BiPredicate<String, Parked> unwanted) {
        List.copyOf(parked.keySet()).stream()
                .filter(name -> unwanted.test(name, parked.get(name)))
                .forEach(name -> requireNonNull(parked.remove(name)).run.cancel());
    }

    /** The latest is also the last to have its next turn. Tells whether there was one. */
    private boolean endLatest() {
        Map.Entry<String, Parked> latest;
        synchronized (this) {
            latest = parked.pollLastEntry();
        }
        if (latest == null) {
            return false;
        }
        TaskRun run = latest.getValue().run;
        run.cancel();
        return run.answer()
                .handle((_, _) -> true)
                .completeOnTimeout(true, ENDING_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }
}
