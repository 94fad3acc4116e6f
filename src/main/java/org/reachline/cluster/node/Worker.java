package org.reachline.cluster.node;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.worker.NodeWorker;
import org.reachline.platform.transport.Peer;

/** A node's {@link NodeWorker} as the rest of the node sees it, in whichever process it runs. Is for the node's event loop, unless a method says otherwise. */
interface Worker {
    String release();

    Optional<Peer> leader();

    Optional<String> misfit();

    /** See {@link NodeWorker#drain}. */
    boolean drain();

    void seekIn(String catalogId, List<Peer> members);

    /** Takes a packet that is meant for a worker. */
    void receive(Packet packet);

    void flush();

    /** See {@link org.reachline.cluster.protocol.ClusterEnvironment#pauseChecks}. */
    CompletableFuture<Void> pauseChecks(Duration longest);

    /** Any thread may ask. */
    boolean hearsLeader();

    /** Whether this process has no part in any job. Any thread may ask. */
    boolean idle();

    /** Any thread may call it. */
    void beginToLeave();

    /** Whether it has yet to hand something over, and a leader may see to that. Any thread may ask, once it has begun to leave. */
    boolean isHandingOver();

    /** See {@link NodeWorker#sayFarewell}. Any thread may call it. */
    void sayFarewell(boolean failed, BiConsumer<Peer, Packet> post);

    /** Ends what would outlast this process. Any thread may call it. */
    default void end() {}
}
