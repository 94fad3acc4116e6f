package org.reachline.check;

import java.util.Arrays;
import org.reachline.canonical.CanonicalTask;
import org.reachline.shard.StateSpace;
import org.reachline.shard.StateSpaces;
import org.reachline.shard.packed.PackedSpace;
import org.reachline.shard.timed.ClockSetSpace;
import org.reachline.task.Task;

/** Chooses how the states of a canonical task are held: packed one by one, unless it has clocks, anytime transitions or urgent switches. */
public final class TaskSpaces implements StateSpaces {
    @Override
    public StateSpace open(byte[] task) {
        Task decoded = CanonicalTask.decode(task);
        boolean timed = decoded.model().configurations().stream()
                .flatMapToLong(configuration -> Arrays.stream(configuration.clockStops()))
                .anyMatch(stop -> stop > 0);
        return timed || decoded.model().hasAnytimeOrUrgent() ? new ClockSetSpace(decoded) : new PackedSpace(decoded);
    }
}
