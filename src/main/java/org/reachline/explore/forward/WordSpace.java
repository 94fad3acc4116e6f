package org.reachline.explore.forward;

import java.util.List;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.Tuning;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;

/** A {@link ClockSetSpace} while it is searched as words. Its owners run freely on one thread each, and any shard may lie with any of them. */
record WordSpace(ClockSetSpace sets) implements StateSpace {
    /** This much in unread letters keeps an owner busy while more are on their way. */
    private static final int WORK_PER_OWNER = 512;

    /** A marking has one owner, so its letters count as at most this much. */
    static final int MOST_WORK_PER_MARKING = WORK_PER_OWNER / 4;

    static int ownersFor(long pendingWork) {
        return Math.clamp(pendingWork / WORK_PER_OWNER, 1, ShardMap.SHARDS / 8);
    }

    @Override
    public int usefulOwners(long pendingWork) {
        return ownersFor(pendingWork);
    }

    @Override
    public Division divide(List<Sample> samples, int owners, byte[] currentFunction) {
        return new Division(currentFunction, WorkMeter.shares(samples));
    }

    @Override
    public Tuning tuning() {
        return Tuning.WORDS;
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
