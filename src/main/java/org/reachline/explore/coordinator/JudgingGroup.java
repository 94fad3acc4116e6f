package org.reachline.explore.coordinator;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a search gives its claims to a larger group. Counted states stay with their owners, and those may be few, since a search ends
 * narrow or cores were short at the time. That suits most claims, but one that fails can take ten times as long as the count. So a group that has
 * judged for long asks for more nodes, and once it has them, starts again from its last checkpoint. Used by the coordinator's thread.
 */
final class JudgingGroup {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int WANTED_NODES = 24;

    /** A smaller step would not make up for counting again, and for the claim at hand. */
    static final int LEAST_GROWTH = 4;

    private long sinceNanos;
    private int owners = WANTED_NODES;
    private boolean grown;

    /** Notes that so many separate owners begin to judge states of which there is a checkpoint. */
    void begin(int ownerCount, long nowNanos) {
        owners = ownerCount;
        sinceNanos = nowNanos;
    }

    /** Returns how many cores it would rather have, or 0. */
    int wantedCores(long nowNanos) {
        return !grown && LEAST_GROWTH * owners <= WANTED_NODES && nowNanos - sinceNanos >= PATIENCE_NANOS
                ? WANTED_NODES
                : 0;
    }

    /** Tells whether to start again on so many nodes. It does so at most once. */
    boolean growsTo(int nodes, long nowNanos) {
        boolean grows = wantedCores(nowNanos) > 0 && nodes >= LEAST_GROWTH * owners;
        grown |= grows;
        return grows;
    }
}
