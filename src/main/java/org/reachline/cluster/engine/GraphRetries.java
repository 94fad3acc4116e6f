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
    static final int MOST = 4;

    /** The pause outlasts the time for which the store passes over a silent node. */
    GraphRetries(BooleanSupplier storeIsDisturbed) {
        this(storeIsDisturbed, Duration.ofSeconds(12));
    }

    /** Returns an executor that waits before each retry but the first, and longer each time. */
    Executor after(int retries, Executor executor) {
        return retries == 0
                ? executor
                : CompletableFuture.delayedExecutor(
                        firstPause.toMillis() << (retries - 1), TimeUnit.MILLISECONDS, executor);
    }
}
