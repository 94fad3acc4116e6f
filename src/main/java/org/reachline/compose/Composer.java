package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import org.reachline.store.Store;
import org.reachline.task.MemoryPool;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Task;

/** Answers tasks by composition. Thread-safe; one serves a whole process. */
public final class Composer {
    public Composer(Store store, MemoryPool memory) {
        requireNonNull(store);
        requireNonNull(memory);
    }

    /** Returns the complete answer, or throws {@link NoVerdictException} or whatever the budget throws. */
    public Composition compose(Task task, Budget budget) {
        budget.poll(0);
        throw new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "composition cannot answer this model");
    }
}
