package org.reachline.check;

import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.StateSpaces;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Task;
import org.reachline.states.encoding.PackedGraphs;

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
