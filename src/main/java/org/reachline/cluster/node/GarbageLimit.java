package org.reachline.cluster.node;

import java.util.function.LongSupplier;

/**
 * Keeps the heap of a member that has a child small. It has the child's flags, under which the messages that it passes on would pile up as garbage
 * until they take as much memory as the work does. For one thread.
 */
final class GarbageLimit {
    private static final long LEAST_BYTES = 192 << 20;

    private final LongSupplier oldBytes;
    private final Runnable collect;
    private long limitBytes = LEAST_BYTES;

    GarbageLimit(LongSupplier oldBytes, Runnable collect) {
        this.oldBytes = oldBytes;
        this.collect = collect;
    }

    /** The limit is twice what has lasted, so that a leader with many jobs pauses no more often for it. */
    void review() {
        if (oldBytes.getAsLong() > limitBytes) {
            collect.run();
            limitBytes = Math.max(LEAST_BYTES, 2 * oldBytes.getAsLong());
        }
    }
}
