package org.reachline.cluster.local;

import java.util.function.BooleanSupplier;
import org.reachline.explore.Exploration;
import org.reachline.model.task.CheckOptions;

/** Explores tasks on this machine's threads. */
interface LocalEngine {
    /** Starts from the task's last checkpoint, if it has one. */
    Exploration start(byte[] task, CheckOptions options, int threads, BooleanSupplier maySpill);

    /** Deletes the checkpoints of a task that was suspended and will not be resumed. */
    void discard(byte[] task);
}
