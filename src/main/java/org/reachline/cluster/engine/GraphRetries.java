package org.reachline.cluster.engine;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Says when to try again to keep a graph. A fault of the store's nodes is worth that, and a lack of room is not.
 *
 * @param storeIsDisturbed whether this node has lately seen such a fault
 */
record GraphRetries(BooleanSupplier storeIsDisturbed, Duration firstPause) {
    static final GraphRetries NONE = new GraphRetries(() -> false, Duration.ZERO);
    static final int MOST = 3;

    /** The pause outlasts the time for which the store passes over a silent node. */
    GraphRetries(BooleanSupplier storeIsDisturbed) {
        this(storeIsDisturbed, Duration.ofSeconds(12));
    }

    /** Returns an executor that first waits, the longer the more retries there have been. */
    Executor after(int retries, Executor executor) {
        return CompletableFuture.delayedExecutor(firstPause.toMillis() << retries, TimeUnit.MILLISECONDS, executor);
    }
}
