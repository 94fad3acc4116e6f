package org.reachline.check.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.reachline.concurrent.Interruption;
import org.reachline.shard.Sighting;
import org.reachline.task.Goal;
import org.reachline.task.MemoryPool;
import org.reachline.task.Task;
import org.reachline.task.Witness;
import org.reachline.witness.Tracer;

/** Seeks, until a deadline, the paths to what a search had met when it was given up. One thread uses it. */
final class LateTracing {
    /** The search may still hold the memory that the paths need. */
    private static final Duration PAUSE_FOR_MEMORY = Duration.ofMillis(100);

    private final MemoryPool memory;
    private final long deadlineNanos;

    /** The allowance runs from now. */
    LateTracing(MemoryPool memory, Duration allowance) {
        this.memory = memory;
        deadlineNanos = System.nanoTime() + allowance.toNanos();
    }

    /** Returns a witness for each sighting. Exits are sought last. */
    List<Witness> trace(Task task, List<Sighting> sightings) {
        Map<Goal, Witness> found = new LinkedHashMap<>();
        List<Sighting> missing = Sighting.exitsLast(sightings);
        while (true) {
            try (Tracer tracer = new Tracer(task, missing, memory, Witness.MAX_MOVES)) {
                advanceInTime(tracer);
                tracer.witnesses().forEach(witness -> found.put(witness.goal(), witness));
            }
            missing = missing.stream()
                    .filter(sighting ->
                            requireNonNull(found.get(sighting.goal())).path() == Witness.Path.NOT_FOUND)
                    .toList();
            if (missing.isEmpty() || !hasTime()) {
                return List.copyOf(found.values());
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE_FOR_MEMORY);
        }
    }

    private void advanceInTime(Tracer tracer) {
        Interruption.run(
                () -> !hasTime(),
                () -> Interruption.untilInterrupted(() -> {
                    while (hasTime() && tracer.advance()) {}
                }));
    }

    private boolean hasTime() {
        return deadlineNanos - System.nanoTime() > 0;
    }
}
