package org.reachline.cluster.protocol;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.reachline.platform.transport.Peer;

/**
 * All that the leader and a worker know of the world, so that a simulation can stand in for it.
 *
 * <p>Their code runs on one thread. {@link #execute} may be called from any thread, and runs an action on that one.
 */
public interface ClusterEnvironment extends Executor {
    /** Reads a clock that never goes back. */
    long nowMillis();

    /** Reads the time since the epoch. */
    long wallMillis();

    /** Sends a packet, which may be lost. */
    void send(Peer to, Packet packet);

    /** Tells whether a node's machine takes a connection for it, which it does even while the node stands still. */
    CompletableFuture<Boolean> isListening(Peer node);

    /** Tells whether this process is the whole cluster: the leader, and the only node that there will ever be. */
    default boolean isLocal() {
        return false;
    }

    /** Returns how many messages a session sends before it waits for an acknowledgement. */
    default int windowMessages() {
        return 2_048;
    }

    /** Tells whether this process is about to run out of Java heap. */
    default boolean heapFull() {
        return false;
    }

    /** Has this process's checks leave the cores to the rest of it, until the caller completes the result or the time is up. */
    default CompletableFuture<Void> pauseChecks(Duration longest) {
        return new CompletableFuture<>();
    }

    /** Handles a future's value, or else its failure, on the one thread. */
    default <T> void when(CompletableFuture<T> future, Consumer<T> success, Consumer<Throwable> failure) {
        var _ = future.whenComplete((value, error) -> execute(() -> {
            if (error == null) {
                success.accept(value);
            } else {
                failure.accept(error);
            }
        }));
    }
}
