package org.reachline.explore.coordinator;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Says when a search's next checkpoint is due. A timed one holds every state, so large ones are further apart than the user asked.
 * A search on several nodes is the likeliest to lose one, so its cheap ones are closer. The first never is, since most searches end before it.
 * After a fault, the next may come sooner than any of these times. So a search that was restored saves after a second, and whenever it has run twice as long.
 * One that was repaired expects further faults, and spaces its checkpoints by Young's rule.
 * Used by the coordinator's thread.
 */
final class CheckpointSpacing {
    /** The loss of a node costs a group half of this time, on average. */
    private static final int SEARCHING_PER_SAVING = 20;

    /**
     * A large checkpoint is larger than the last, and to copy it costs as much again as to write it. So those are this far apart, as long as
     * that risks at most half of the work, or two thirds on one node.
     */
    private static final int SEARCHING_PER_LARGE_SAVING = 60;

    /** A machine that searches alone loses its work only if the user ends it. */
    private static final int SEARCHING_PER_SAVING_ALONE = 60;

    private static final int LEAST_SEARCHING_PER_SAVING = 4;

    /** A search whose frontier has shrunk by this factor is probably about to end, so its checkpoint may wait twice as long. */
    private static final int EBB = 2;

    private static final long LEAST_NANOS_AFTER_FAULT = TimeUnit.SECONDS.toNanos(1);

    /** A repair costs a group about this part of the time since its checkpoint. See {@code journal/mending-a-search.md}. */
    private static final double PART_REDONE = 0.4;

    /** A rollback costs it all of that time, and the removal of the states besides. */
    private static final double PART_REDONE_BY_ROLLBACK = 1.3;

    /** The next fault is expected after as long as the search has run since the last, but no sooner than this. */
    private static final long LEAST_NANOS_TO_FAULT = TimeUnit.SECONDS.toNanos(20);

    private final LongSupplier asked;
    private final BooleanSupplier afterFault;
    private final long startNanos;
    private long restoredNanos;
    private long widestFrontier;
    private boolean ebbing;
    private boolean repaired;
    private double partRedone = PART_REDONE;

    private long savedNanos;
    private long costNanos;
    private long earlierCostNanos;

    /** The nanoseconds that are {@code asked} for change as jobs join the search and leave it. */
    CheckpointSpacing(LongSupplier asked, BooleanSupplier afterFault, long nowNanos) {
        this.asked = asked;
        this.afterFault = afterFault;
        startNanos = nowNanos;
        restoredNanos = nowNanos;
        savedNanos = nowNanos;
    }

    void recordRestored(long nowNanos) {
        restoredNanos = nowNanos;
        savedNanos = nowNanos;
    }

    /**
     * The search has outlasted a fault with most of its tables.
     *
     * @param loadNanos how long the lost shards took to load. A checkpoint takes at most about as long.
     * @param refireNanos how long the rest of the repair took. Both grow with each repair until a checkpoint comes, since the lost shards then lie in the files of ever more owners.
     * @param unsavedNanos for how long it had searched since its last checkpoint
     */
    void recordRepaired(long loadNanos, long refireNanos, long unsavedNanos, long nowNanos) {
        repaired = true;
        costNanos = loadNanos;
        earlierCostNanos = loadNanos;
        restoredNanos = nowNanos;
        savedNanos = nowNanos - Math.max(unsavedNanos, (long) ((loadNanos + refireNanos) / PART_REDONE));
    }

    /** The search has outlasted a fault by a rollback. Its checkpoints still add only what is new. */
    void recordRolledBack(long nowNanos) {
        recordRepaired(0, 0, 0, nowNanos);
        partRedone = PART_REDONE_BY_ROLLBACK;
    }

    /** Whether a move should begin with a checkpoint. A repair from an earlier one would have to fire steps again. */
    boolean isDueBeforeMove() {
        return repaired;
    }

    /** Whether such a checkpoint would come so soon after the last that a move which can wait should. */
    boolean defersMove(long nowNanos) {
        return repaired && 2 * sinceSavedNanos(nowNanos) < youngsIntervalNanos(nowNanos);
    }

    /** A checkpoint is written, and has held the search up for so long. */
    void recordSaved(long heldNanos, long nowNanos) {
        savedNanos = nowNanos;
        widestFrontier = 0;
        earlierCostNanos = costNanos;
        costNanos = heldNanos;
    }

    void observe(long frontier) {
        widestFrontier = Math.max(widestFrontier, frontier);
        ebbing = EBB * frontier < widestFrontier;
    }

    long sinceSavedNanos(long nowNanos) {
        return nowNanos - savedNanos;
    }

    /**
     * @param alone whether no other machine could take the search over
     * @param spread whether its states are on several nodes
     */
    boolean isDue(boolean alone, boolean spread, long nowNanos) {
        if (repaired && spread) {
            return sinceSavedNanos(nowNanos) >= Math.max(asked.getAsLong() / 2, youngsIntervalNanos(nowNanos));
        }
        return sinceSavedNanos(nowNanos) / (ebbing ? 2 : 1) >= intervalNanos(alone, spread)
                || (!repaired && isDueAfterFault(savedNanos - restoredNanos, nowNanos));
    }

    /** Returns the interval at which checkpoints cost as much as the work that faults undo. Their sum is then least. One checkpoint that a pause has held up does not count. */
    private long youngsIntervalNanos(long nowNanos) {
        return (long) Math.sqrt(2.0
                * Math.min(costNanos, 2 * earlierCostNanos)
                * Math.max(LEAST_NANOS_TO_FAULT, nowNanos - restoredNanos)
                / partRedone);
    }

    private boolean isDueAfterFault(long intervalNanos, long nowNanos) {
        return afterFault.getAsBoolean()
                && sinceSavedNanos(nowNanos) >= Math.max(LEAST_NANOS_AFTER_FAULT, intervalNanos);
    }

    /** One slow member must not leave a group without a checkpoint for long, so the quicker of the last two counts. */
    private long intervalNanos(boolean alone, boolean spread) {
        long askedNanos = asked.getAsLong();
        if (alone || costNanos == 0) {
            // One checkpoint that a busy machine has made slow must not put all but the first seconds at risk.
            return Math.max(
                    askedNanos,
                    Math.min(
                            SEARCHING_PER_SAVING_ALONE * costNanos,
                            Math.max(LEAST_SEARCHING_PER_SAVING * costNanos, 2 * (savedNanos - startNanos))));
        }
        long affordableNanos = Math.min(
                SEARCHING_PER_SAVING * costNanos,
                earlierCostNanos == 0 ? askedNanos : SEARCHING_PER_SAVING * earlierCostNanos);
        long usualNanos = spread ? Math.min(costNanos, earlierCostNanos) : costNanos;
        if (SEARCHING_PER_SAVING * usualNanos > askedNanos) {
            return Math.max(
                    affordableNanos,
                    Math.min(SEARCHING_PER_LARGE_SAVING * usualNanos, (spread ? 1 : 2) * (savedNanos - startNanos)));
        }
        return Math.max(spread ? askedNanos / 2 : askedNanos, affordableNanos);
    }

    /** Claims may take as long again as the search, and a fault meanwhile should cost no more than they do. */
    boolean isDueBeforeCount(boolean hasClaims, long nowNanos) {
        return isDueAfterFault(costNanos, nowNanos)
                || (hasClaims
                        && sinceSavedNanos(nowNanos) >= Math.max(asked.getAsLong(), SEARCHING_PER_SAVING * costNanos));
    }
}
