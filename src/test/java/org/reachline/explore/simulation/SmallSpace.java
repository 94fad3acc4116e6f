package org.reachline.explore.simulation;

import java.util.List;
import java.util.SplittableRandom;
import org.reachline.encoding.PackedGraphs;
import org.reachline.model.State;
import org.reachline.shard.Division;
import org.reachline.shard.Portions;
import org.reachline.shard.Sample;
import org.reachline.shard.ScratchFile;
import org.reachline.shard.Shards;
import org.reachline.shard.StateSpace;
import org.reachline.shard.packed.PackedSpace;
import org.reachline.shard.timed.ClockSetSpace;
import org.reachline.store.Store;
import org.reachline.task.MemoryPool;
import org.reachline.task.Task;

/** The real ways to hold states, in portions so small that a small model takes many steps and keeps many owners busy. */
record SmallSpace(StateSpace real, int markingsPerOwner) implements StateSpace {
    static SmallSpace of(Task task, SplittableRandom random) {
        Portions portions = new Portions(2 << random.nextInt(7), 32 << random.nextInt(8));
        StateSpace real = random.nextInt(3) > 0
                ? new ClockSetSpace(task, portions)
                : new PackedSpace(
                        task,
                        new TightGraphs(new PackedGraphs(task, Store.NONE), Math.max(0, random.nextInt(-2, 3))),
                        portions);
        return new SmallSpace(real, 1 << random.nextInt(3));
    }

    @Override
    public Task task() {
        return real.task();
    }

    @Override
    public byte[] chooseEncoding() {
        return real.chooseEncoding();
    }

    @Override
    public byte[] widen(byte[] encoding, State source) {
        return real.widen(encoding, source);
    }

    @Override
    public void refuseIfUnbounded() {
        real.refuseIfUnbounded();
    }

    @Override
    public Shards newShards(byte[] encoding, MemoryPool memory, ScratchFile disk, long seed) {
        return real.newShards(encoding, memory, disk, seed);
    }

    @Override
    public Division divide(List<Sample> samples, int owners, byte[] currentFunction) {
        return real.divide(samples, owners, currentFunction);
    }

    @Override
    public int usefulOwners(long pendingMarkings) {
        return Math.clamp(pendingMarkings / markingsPerOwner, 1, Integer.MAX_VALUE);
    }
}
