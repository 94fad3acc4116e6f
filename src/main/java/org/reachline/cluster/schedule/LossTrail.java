package org.reachline.cluster.schedule;

import com.google.common.collect.EvictingQueue;

/**
 * Tells whether losses follow one piece of work. Its pauses are the control: faults go on during them, and work that ends its
 * nodes leaves them calm. The pauses keep growing, so faults that come at a steady rate cannot stay in step with them.
 */
final class LossTrail {
    /** Nodes that end together are all given up within this time. */
    private static final long NOTICING_MILLIS = 10_000;

    /** A node was up for so long without the work and with no loss anywhere, and then lasted for so long with it. */
    private record Try(long calmMillis, long ageMillis) {}

    private final EvictingQueue<Try> latest = EvictingQueue.create(CrashAttribution.MOST_ENDED_NODES);
    private long ownLossAtMillis = Long.MIN_VALUE;
    private long anyLossAtMillis = Long.MIN_VALUE;

    /** Takes the loss of a node on which the work had run for so long. */
    void add(NodeLoss loss, long ageMillis) {
        long calmSinceMillis = Math.max(anyLossAtMillis, loss.joinedMillis());
        latest.add(new Try(loss.atMillis() - ageMillis - calmSinceMillis, ageMillis));
        ownLossAtMillis = loss.atMillis();
    }

    /** Takes every loss, and one of the work's own after {@link #add}. */
    void witness(NodeLoss loss) {
        anyLossAtMillis = loss.atMillis();
        if (anyLossAtMillis > ownLossAtMillis + NOTICING_MILLIS) {
            latest.clear();
        }
    }

    /** Whether very many nodes in a row were lost under the work alone, and each had lasted far longer without it than any did with it. */
    boolean followsTheWork() {
        long oldestMillis = latest.stream().mapToLong(Try::ageMillis).max().orElse(0);
        return latest.remainingCapacity() == 0
                && latest.stream().allMatch(one -> CrashAttribution.outlives(one.calmMillis(), oldestMillis));
    }
}
