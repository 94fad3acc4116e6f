package org.reachline.cluster.node;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.reachline.check.Failures;
import org.reachline.cluster.RefusedException;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/** Asks nodes, from outside the cluster, whether they are ready for work. */
public final class Readiness {
    private Readiness() {}

    /**
     * Completes with whether the node is in session with the leader and, if asked, a catalog member that has caught up.
     * Fails if the leader will never take it.
     */
    public static CompletableFuture<Boolean> of(Peer node, boolean asMember, Transport transport) {
        return new RemoteJobService(transport, () -> Optional.of(node))
                .ready(asMember)
                .exceptionallyCompose(failure -> Failures.cause(failure) instanceof RefusedException refusal
                        ? CompletableFuture.failedFuture(
                                new IOException(node.name() + " is refused: " + refusal.getMessage()))
                        : CompletableFuture.completedFuture(false));
    }
}
