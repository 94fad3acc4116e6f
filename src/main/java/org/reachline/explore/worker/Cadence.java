package org.reachline.explore.worker;

/**
 * Says when a worker's batches may leave. A message between nodes costs as much as exploring a thousand states, so a
 * worker sends to all its links at once, and then waits in proportion to their number: longer while it has other work.
 * Used by that worker's thread.
 */
final class Cadence {
    private static final long IDLE_NANOS_PER_LINK = 800_000;
    private static final long BUSY_NANOS_PER_LINK = 2_000_000;

    private final long idleNanos;
    private final long busyNanos;
    private long sentNanos;

    /** The first round may leave at once. */
    Cadence(int links, long nowNanos) {
        idleNanos = links * IDLE_NANOS_PER_LINK;
        busyNanos = links * BUSY_NANOS_PER_LINK;
        sentNanos = nowNanos - busyNanos;
    }

    /** Returns the nanoseconds until the next round may leave: 0 if it may now. */
    long waitNanos(long nowNanos, boolean busy) {
        return Math.max(0, sentNanos + (busy ? busyNanos : idleNanos) - nowNanos);
    }

    void sent(long nowNanos) {
        sentNanos = nowNanos;
    }
}
