package org.reachline.explore.forward;

import java.util.List;
import java.util.Optional;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.Tuning;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;

/** A {@link ClockSetSpace} while its sets are zones. Its owners always keep in step. */
record ZoneSpace(ClockSetSpace sets) implements StateSpace {
    @Override
    public Tuning tuning() {
        return Tuning.ZONES;
    }

    @Override
    public boolean countsZones() {
        return true;
    }

    @Override
    public int usefulOwners(long pendingWork) {
        return sets.usefulOwners(pendingWork);
    }

    @Override
    public int usefulThreads(long pendingWork) {
        return sets.usefulThreads(pendingWork);
    }

    @Override
    public Division divide(List<Sample> samples, int owners, byte[] currentFunction) {
        return sets.divide(samples, owners, currentFunction);
    }

    @Override
    public Optional<Division> divideByWeight(List<Sample> weights) {
        return sets.divideByWeight(weights);
    }

    @Override
    public Task task() {
        return sets.task();
    }

    @Override
    public MemoryShards newShards(byte[] encoding, MemoryPool memory, long seed) {
        return sets.newShards(encoding, memory, seed);
    }
}
