package org.reachline.explore.node;

import java.util.concurrent.TimeUnit;

/** Whether this node is being stopped, and whether others may still want the checkpoints that it holds. Thread-safe. */
final class Departure {
    /** Within this time a coordinator looks at its checkpoint's holders, or a new attempt begins to read from them. */
    private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(4);

    private volatile boolean begun;
    private volatile long wantedNanos;

    void begin() {
        noteWanted();
        begun = true;
    }

    boolean hasBegun() {
        return begun;
    }

    /** Notes that another node has read or left a file here. */
    void noteWanted() {
        wantedNanos = System.nanoTime();
    }

    boolean shouldLinger() {
        return System.nanoTime() - wantedNanos < LINGER_NANOS;
    }
}
