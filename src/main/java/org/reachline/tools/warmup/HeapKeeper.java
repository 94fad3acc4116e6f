package org.reachline.tools.warmup;

import java.util.function.BooleanSupplier;
import org.reachline.cluster.process.Machine;
import org.reachline.platform.memory.JavaHeap;
import org.reachline.platform.memory.MemoryPool;

/**
 * Keeps an idle node's heap large, resident and free of garbage. A task then meets neither the full collections by which
 * a heap grows, nor pages that the machine has yet to supply. Used by one thread.
 */
final class HeapKeeper {
    /** Few tasks need more on one core. */
    private static final long MOST_BYTES = 2L << 30;

    /** The machine may have other users after all. */
    private static final long LEAST_AVAILABLE_BYTES = 768 << 20;

    /** A collection costs an idle node nothing, but this is more than the young part holds. */
    private static final double IDLE_GARBAGE_SHARE = 0.1;

    private final JavaHeap heap = new JavaHeap();
    private final long wantedBytes;
    private boolean grown;

    HeapKeeper(long memoryBytes) {
        wantedBytes = Math.min(Math.min(memoryBytes, MOST_BYTES), MemoryPool.roomIn(heap.largestBytes()));
    }

    /** Does what is due, for as long as the node is idle. Tables off the heap may have made it shrink since the last call. */
    void keep(BooleanSupplier idle) {
        BooleanSupplier mayGrow = () -> idle.getAsBoolean() && Machine.availableBytes() > LEAST_AVAILABLE_BYTES;
        if ((!grown || heap.takenBytes() < wantedBytes / 2) && heap.canBeGrown() && mayGrow.getAsBoolean()) {
            heap.grow(wantedBytes, mayGrow);
            grown = idle.getAsBoolean();
        } else if (idle.getAsBoolean()) {
            heap.tidy(IDLE_GARBAGE_SHARE);
        }
    }
}
