package org.reachline.compose;

import java.util.List;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.semantics.space.SpaceLimitException;
import org.reachline.semantics.space.Spaces;

/**
 * Answers tasks by composition, with the same counts and verdicts as exploring them state by state. Thread-safe; one
 * serves a whole process, and all its compositions together keep within a share of the heap.
 */
public final class Composer {
    private final Workshop workshop;

    public Composer(Store store, MemoryPool memory) {
        this(store, memory, CompositionTuning.DEFAULT);
    }

    Composer(Store store, MemoryPool memory, CompositionTuning tuning) {
        MemoryPool heap = new MemoryPool(Runtime.getRuntime().maxMemory() / 2);
        workshop = new Workshop(new Spaces(store), List.of(memory, heap), tuning);
    }

    /**
     * Returns the complete answer, on the calling thread, whose stack should have a kilobyte for each instance.
     *
     * @throws NoVerdictException {@code OVER_BUDGET} or {@code OUT_OF_MEMORY} if the task does not suit composition,
     *     which says nothing about exploring it; or whatever the budget throws
     */
    public Composition compose(Task task, Budget budget) {
        return compose(task, budget, CountSharing.ALONE);
    }

    /** Does the same, and shares its count with other compositions. */
    public Composition compose(Task task, Budget budget, CountSharing counts) {
        try {
            return new VariableOrderRace(task, workshop.forAnotherTask(), budget, counts).run();
        } catch (SpaceLimitException e) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.OVER_BUDGET, "composition gave up: " + e.getMessage());
        }
    }
}
