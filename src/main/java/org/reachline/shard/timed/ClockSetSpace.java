package org.reachline.shard.timed;

import java.util.List;
import org.reachline.encoding.Unboundedness;
import org.reachline.semantics.Nets;
import org.reachline.shard.Division;
import org.reachline.shard.Portions;
import org.reachline.shard.Sample;
import org.reachline.shard.ScratchFile;
import org.reachline.shard.Shards;
import org.reachline.shard.StateSpace;
import org.reachline.symbolic.MarkingKeys;
import org.reachline.task.MemoryPool;
import org.reachline.task.Task;

/** A task's states as markings with sets of clock values. It suits every task, and needs no preparation. Immutable. */
public final class ClockSetSpace implements StateSpace {
    /** With fewer, an owner mostly waits for the others, and expands sets that are still thin. */
    private static final int PENDING_MARKINGS_PER_OWNER = Integer.getInteger("perOwner", 16);

    private final MarkingKeys keys;
    private final Portions portions;

    public ClockSetSpace(Task task) {
        this(task, Portions.DEFAULT);
    }

    public ClockSetSpace(Task task, Portions portions) {
        this.portions = portions;
        keys = new MarkingKeys(new Nets(task));
    }

    @Override
    public Task task() {
        return keys.nets().task();
    }

    @Override
    public void refuseIfUnbounded() {
        Unboundedness.check(
                keys.nets(),
                task().entries().stream().map(keys.nets()::declared).toList());
    }

    @Override
    public Shards newShards(byte[] encoding, MemoryPool memory, ScratchFile disk, long seed) {
        return new ClockSetShards(keys, memory, portions);
    }

    @Override
    public Division divide(List<Sample> samples, int owners, byte[] currentFunction) {
        return new PlaceSelection(keys, samples).divide(owners, currentFunction);
    }

    @Override
    public int usefulOwners(long pendingMarkings) {
        return Math.clamp(pendingMarkings / PENDING_MARKINGS_PER_OWNER, 1, Integer.MAX_VALUE);
    }
}
