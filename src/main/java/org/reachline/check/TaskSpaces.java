package org.reachline.check;

import org.reachline.canonical.CanonicalTask;
import org.reachline.encoding.PackedGraphs;
import org.reachline.shard.StateSpace;
import org.reachline.shard.StateSpaces;
import org.reachline.shard.packed.PackedSpace;
import org.reachline.shard.timed.ClockSetSpace;
import org.reachline.task.Task;

/** Chooses how the states of a canonical task are held: packed one by one, unless it has claims, clocks, anytime transitions or urgent switches. */
public final class TaskSpaces implements StateSpaces {
    @Override
    public StateSpace open(byte[] task) {
        Task decoded = CanonicalTask.decode(task);
        return decoded.claims().isEmpty() && PackedGraphs.canPack(decoded)
                ? new PackedSpace(decoded)
                : new ClockSetSpace(decoded);
    }
}
