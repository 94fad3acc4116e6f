package org.reachline.shard.packed;

import java.util.List;
import org.reachline.shard.ScratchFile;
import org.reachline.shard.packed.table.Shape;
import org.reachline.shard.packed.table.VisitedSet;
import org.reachline.task.MemoryPool;

/**
 * Those of an owner's states that go to disk and come back together, with the <i>mail</i> that waits to be looked up
 * among them. One thread uses it.
 */
final class Partition implements AutoCloseable {
    final VisitedSet visited;

    /** Its own states, from the partition that it was split off. They enter the set before any other mail. */
    final StateQueue inherited;

    final StateQueue known;
    final StateQueue successors;

    /** Whether it may still have states of shards that the owner has lost. */
    boolean unsifted;

    Partition(VisitedSet visited, Shape shape, MemoryPool memory, ScratchFile disk) {
        this.visited = visited;
        inherited = StateQueue.onDisk(shape, memory, disk);
        known = StateQueue.onDisk(shape, memory, disk);
        successors = StateQueue.onDisk(shape, memory, disk);
    }

    long mail() {
        return inherited.size() + known.size() + successors.size();
    }

    long mailBytes() {
        return queues().stream().mapToLong(StateQueue::memoryBytes).sum();
    }

    /** Frees the buffers of the queues, which are empty. */
    void dropMailBuffers() {
        queues().forEach(StateQueue::close);
    }

    private List<StateQueue> queues() {
        return List.of(inherited, known, successors);
    }

    @Override
    public void close() {
        visited.close();
        dropMailBuffers();
    }
}
