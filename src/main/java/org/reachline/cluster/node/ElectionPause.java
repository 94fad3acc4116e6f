package org.reachline.cluster.node;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.reachline.platform.transport.Peer;

/**
 * Pauses a catalog member's checks while the leader changes. The whole cluster waits for that change, which takes several times as
 * long beside their threads and their garbage. One thread uses it.
 */
final class ElectionPause {
    /** Work must go on also if no leader comes. */
    private static final Duration LONGEST = Duration.ofSeconds(2);

    private final Function<Duration, CompletableFuture<Void>> pauseChecks;
    private CompletableFuture<Void> pause = CompletableFuture.completedFuture(null);
    private Optional<String> servingLeader = Optional.empty();

    ElectionPause(Function<Duration, CompletableFuture<Void>> pauseChecks) {
        this.pauseChecks = pauseChecks;
    }

    /**
     * @param elected the leader that this node knows of as a member
     * @param followed the one that its worker is in session with
     * @param nodesBack false if this node leads, and still waits for workers
     */
    void review(Optional<Peer> elected, Optional<Peer> followed, boolean nodesBack) {
        Optional<String> leader = elected.map(Peer::name);
        if (leader.isPresent() && leader.equals(followed.map(Peer::name)) && nodesBack) {
            servingLeader = leader;
            pause.complete(null);
        } else if (servingLeader.isPresent() && !servingLeader.equals(leader)) {
            servingLeader = Optional.empty();
            pause = pauseChecks.apply(LONGEST);
        }
    }
}
