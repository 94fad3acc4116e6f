package org.reachline.explore.group;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.explore.GraphShelf;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.shard.StateSpaces;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.transport.Peer;

/**
 * All that the protocol knows of its node: a clock, a network, a disk, threads and models. A simulation replaces it.
 */
public interface SearchEnvironment {
    Peer self();

    long nanoTime();

    /** Sends to another node, and returns the bytes that takes. The message may be lost, with or without a failure. */
    int send(Peer to, Envelope envelope, Consumer<Throwable> onFailure);

    RunFiles files(String run);

    /** Does something with the kept graphs, on a thread that may block. */
    <T> CompletableFuture<T> onShelf(Function<GraphShelf, T> work);

    MemoryPool memory();

    SearchLimits limits();

    /** Returns the most threads that one owner may have here. */
    int mostThreads();

    StateSpaces spaces();

    /** Drives an actor until it ends, and then runs {@code afterwards}. */
    void spawn(String name, Actor actor, JobBudget budget, Runnable afterwards);
}
