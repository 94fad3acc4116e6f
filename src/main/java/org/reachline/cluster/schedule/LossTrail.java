package org.reachline.cluster.schedule;

import com.google.common.collect.EvictingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether losses follow one piece of work. Its pauses are the control: faults go on during them, and work that ends its
 * nodes leaves them calm. The pauses keep growing, so faults that come at a steady rate cannot stay in step with them.
 *
 * <p>A loss that {@linkplain #explains follows other work} does not speak for chance. It only divides the pause, whose longest calm part counts.
 */
final class LossTrail {
    /** Nodes that end together are all given up within this time. */
    private static final long NOTICING_MILLIS = 10_000;

    private static final int PROMPT_LOSSES_TO_EXPLAIN = 3;

    /** A node was up for so long without the work and with no loss anywhere, and then one lasted for so long with it. */
    private record Try(long calmMillis, long ageMillis) {}

    private final EvictingQueue<Try> latest = EvictingQueue.create(CrashAttribution.MOST_ENDED_NODES);
    private long anyLossAtMillis = Long.MIN_VALUE;

    /** The longest calm since its own last loss that another loss has ended. */
    private long calmMillis;

    /** How many of its nodes in a row were lost far sooner than it had paused before. */
    private int promptLosses;

    private @Nullable NodeLoss lastOwn;

    /** Takes the loss of a node on which the work had run for so long. */
    void add(NodeLoss loss, long ageMillis) {
        latest.add(new Try(Math.max(calmMillis, calmBefore(loss) - ageMillis), ageMillis));
        boolean prompt = lastOwn != null
                && CrashAttribution.outlives(loss.atMillis() - ageMillis - lastOwn.atMillis(), ageMillis);
        promptLosses = prompt ? promptLosses + 1 : 0;
        lastOwn = loss;
    }

    /** Whether a loss is its own, and the latest of several that each came soon after a pause. */
    boolean explains(NodeLoss loss) {
        return loss.equals(lastOwn) && promptLosses >= PROMPT_LOSSES_TO_EXPLAIN;
    }

    /** Takes every loss, and one of the work's own after {@link #add}. It is {@code explained} if any trail explains it. */
    void witness(NodeLoss loss, boolean explained) {
        calmMillis = loss.equals(lastOwn) ? 0 : Math.max(calmMillis, calmBefore(loss));
        anyLossAtMillis = loss.atMillis();
        if (!explained && (lastOwn == null || anyLossAtMillis > lastOwn.atMillis() + NOTICING_MILLIS)) {
            latest.clear();
            calmMillis = 0;
        }
    }

    private long calmBefore(NodeLoss loss) {
        return loss.atMillis() - Math.max(anyLossAtMillis, loss.joinedMillis());
    }

    /** Whether very many nodes in a row were lost under the work alone, and each had lasted far longer without it than any did with it. */
    boolean followsTheWork() {
        long oldestMillis = latest.stream().mapToLong(Try::ageMillis).max().orElse(0);
        return latest.remainingCapacity() == 0
                && latest.stream().allMatch(one -> CrashAttribution.outlives(one.calmMillis(), oldestMillis));
    }
}
