package org.reachline.check;

import org.reachline.canonical.CanonicalTask;
import org.reachline.shard.StateSpace;
import org.reachline.shard.StateSpaces;
import org.reachline.shard.timed.ClockSetSpace;

/** Chooses how the states of a canonical task are held. */
public final class TaskSpaces implements StateSpaces {
    @Override
    public StateSpace open(byte[] task) {
        return new ClockSetSpace(CanonicalTask.decode(task));
    }
}
