package org.reachline.check.plan;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.witness.Tracer;
import org.reachline.model.task.FoundPaths;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryPool;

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
        FoundPaths found = new FoundPaths();
        List<Sighting> missing = Sighting.exitsLast(sightings);
        while (true) {
            try (Tracer tracer = new Tracer(task, missing, memory, Witness.MAX_MOVES)) {
                advanceInTime(tracer);
                tracer.witnesses().stream()
                        .filter(witness -> witness.path() != Witness.Path.NOT_FOUND)
                        .forEach(found::add);
            }
            missing = missing.stream()
                    .filter(sighting -> !found.has(sighting.goal()))
                    .toList();
            if (missing.isEmpty() || !hasTime()) {
                missing.forEach(sighting -> found.add(Witness.untraced(sighting.goal(), Witness.Path.NOT_FOUND)));
                return found.list();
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
