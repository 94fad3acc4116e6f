package org.reachline.shard.timed;

import java.util.List;
import org.reachline.encoding.Unboundedness;
import org.reachline.semantics.Nets;
import org.reachline.shard.Division;
import org.reachline.shard.Portions;
import org.reachline.shard.Sample;
import org.reachline.shard.Shards;
import org.reachline.shard.StateSpace;
import org.reachline.symbolic.MarkingKeys;
import org.reachline.task.MemoryPool;
import org.reachline.task.Task;

/** A task's states as markings with sets of clock values. It suits every task, and needs no preparation. Immutable. */
public final class ClockSetSpace implements StateSpace {
    /**
     * What a message costs, in the least work of a marking. In a round of N owners each has 1/N of the work and N messages,
     * so the best N is the square root of the round's work over this.
     */
    private static final double WORK_PER_MESSAGE = 60;

    private static final int SLICES_PER_OWNER = 8;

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
    public Shards newShards(byte[] encoding, MemoryPool memory, long seed) {
        return new ClockSetShards(keys, memory, portions);
    }

    @Override
    public Division divide(List<Sample> samples, int owners, byte[] currentFunction) {
        return new PlaceSelection(keys, samples).divide(owners, currentFunction);
    }

    @Override
    public byte[] divideCoarsely(List<Sample> samples, int owners) {
        return divide(samples, SLICES_PER_OWNER * owners, new byte[0]).function();
    }

    @Override
    public boolean needsRounds() {
        return true;
    }

    @Override
    public int usefulOwners(long pendingWork) {
        return Math.max(1, (int) Math.sqrt(pendingWork / WORK_PER_MESSAGE));
    }
}
