package org.reachline.explore.worker;

import java.util.stream.IntStream;
import org.reachline.explore.group.Session;

/**
 * Says when a worker's batches may leave. A message between nodes costs as much as exploring a thousand states, so a
 * worker sends to all its links at once, and then waits in proportion to their number: longer while it has other work,
 * and while the network lags. Used by that worker's thread.
 */
final class Cadence {
    private static final long IDLE_NANOS_PER_LINK = 800_000;
    private static final long BUSY_NANOS_PER_LINK = 2_000_000;

    /** A state may wait at two hops, and the coordinator ends an attempt that stands still for some seconds. */
    private static final long MOST_LINKS = 750;

    private static final int ROUNDS_PER_LAG = 4;
    private static final long LONGEST_LAGGING_NANOS = 600_000_000;

    private final long idleNanos;
    private final long busyNanos;
    private final boolean crossesMachines;
    private long laggingNanos;
    private long sentNanos;

    /** Each of the hops is a worker that this one sends to. The first round may leave at once. */
    Cadence(Session session, IntStream hops) {
        int[] links = hops.filter(hop -> !session.isLocal(hop)).toArray();
        long outward =
                IntStream.of(links).filter(hop -> !session.sharesMachine(hop)).count();
        // The nodes of one machine share its way out.
        long sharers = session.group().nodesOn(session.environment().self().machine());
        long load = Math.min(MOST_LINKS, links.length - outward + outward * sharers);
        idleNanos = load * IDLE_NANOS_PER_LINK;
        busyNanos = load * BUSY_NANOS_PER_LINK;
        crossesMachines = outward > 0;
        sentNanos = session.environment().nanoTime() - busyNanos;
    }

    /** Takes note of how long the coordinator's waves take to come back. */
    void lag(long lagNanos) {
        laggingNanos = crossesMachines ? Math.min(LONGEST_LAGGING_NANOS, lagNanos / ROUNDS_PER_LAG) : 0;
    }

    /** Returns the nanoseconds until the next round may leave: 0 if it may now. */
    long waitNanos(long nowNanos, boolean busy) {
        return Math.max(0, sentNanos + Math.max(laggingNanos, busy ? busyNanos : idleNanos) - nowNanos);
    }

    void sent(long nowNanos) {
        sentNanos = nowNanos;
    }
}
