package org.reachline.cluster.worker;

import java.util.Set;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.explore.CheckpointLog;

/** The part of an {@link Engine} that works on tasks. No method blocks. */
public interface TaskEngine {
    Engine.Coordinator start(AttemptSpec attempt, CheckpointLog checkpoints);

    /** Begins what {@link #abort} ends. An engine without copies on other nodes has nothing to do. */
    default void keep(LeaderOrder.Keep order, CheckpointLog checkpoints) {}

    /** Ends this node's part in a run's attempts up to this one. */
    void abort(String run, long attempt);

    /** Does the same, but may keep their tables for the next attempt. Those of this attempt are freed by its {@link #abort}. */
    default void interrupt(String run, long attempt) {
        abort(run, attempt);
    }

    /** Returns the runs that have files on this node. */
    Set<String> storedRuns();

    /** Returns those that stand still in its memory. */
    default Set<String> parkedRuns() {
        return Set.of();
    }

    void discard(String run);

    long usedMemoryBytes();
}
