package org.reachline.explore.shard;

/** How a search gets from a task's canonical bytes to the way in which its states are held. Thread-safe. */
@FunctionalInterface
public interface StateSpaces {
    /** Every node opens the same kind of space for the same bytes. */
    StateSpace open(byte[] task);
}
