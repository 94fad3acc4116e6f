package org.reachline.catalog.leftover;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.reachline.platform.transport.Peer;

/** What a leader needs of the leftovers on all nodes. Thread-safe, and no method blocks. */
public interface Leftovers {
    /**
     * Merges all leftovers that are offered until a lead has ended.
     *
     * @return completes once the leftovers of the nodes that answer now have been tried, so that the leader may serve
     */
    CompletableFuture<Void> collect(LeftoverMerger merger, List<Peer> members, CompletableFuture<?> leadEnded);

    /** Returns those that this node has heard of in the last seconds. */
    List<Leftover> known();
}
