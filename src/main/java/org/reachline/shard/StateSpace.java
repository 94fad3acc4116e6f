package org.reachline.shard;

import java.util.List;
import org.reachline.task.MemoryPool;
import org.reachline.task.Task;

/** One way to hold the states of one task. All owners on a node share it. Thread-safe. */
public interface StateSpace {
    Task task();

    /** Returns an owner's tables, with no states. They are used and closed by one thread. */
    Shards newShards(MemoryPool memory);

    /**
     * Chooses how to divide the markings among some owners, so that each has work and most successors stay with the
     * owner that makes them. It keeps the current function unless another is clearly better, since a change moves
     * every state.
     */
    Division divide(List<Sample> samples, int owners, byte[] currentFunction);

    /** Returns how many owners this many pending markings can keep busy. */
    int usefulOwners(long pendingMarkings);
}
