package org.reachline.cluster.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.reachline.check.Failures;
import org.reachline.cluster.RefusedException;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.OtherProtocolException;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/** Asks nodes, from outside the cluster, whether they are ready for work. */
public final class Readiness {
    private Readiness() {}

    /**
     * Completes with whether the node is in session with the leader and, if asked, a catalog member that has caught up.
     * Fails if the leader will never take it.
     */
    public static CompletableFuture<Boolean> of(Peer node, boolean asMember, Transport transport) {
        return new RemoteJobService(transport, () -> Optional.of(node), String::isEmpty, List::of, () -> Duration.ZERO)
                .ready(asMember)
                .exceptionallyCompose(failure -> Failures.cause(failure) instanceof RefusedException refusal
                        ? CompletableFuture.failedFuture(
                                new IOException(node.name() + " is refused: " + refusal.getMessage()))
                        : CompletableFuture.completedFuture(false));
    }

    /** Completes with whether the node rejects this release's greeting. One that ends at that moment looks the same. */
    public static CompletableFuture<Boolean> rejectsGreeting(Peer node, Transport transport) {
        return transport
                .call(node, Topic.SCHEDULE, Cbor.write(new ClientRequest.IsReady(false)), RequestServer.TIME_LIMIT)
                .handle((_, failure) -> failure != null && Failures.cause(failure) instanceof OtherProtocolException);
    }
}
