package org.reachline.cluster.schedule;

import org.reachline.cluster.policy.FailureBudget;
import org.reachline.cluster.policy.MemoryRemedies;

/** What has gone wrong with a run, and what that means for its next attempt. */
final class RetryPolicy {
    private static final int BREAKS_WITHOUT_LINKS = 20;
    private static final int BREAKS_ON_ALL_NODES = 3;
    private static final long LONGEST_PAUSE_MILLIS = 8_000;
    private static final long NARROWED_MILLIS = 30_000;

    private final FailureBudget budget = new FailureBudget();
    final MemoryRemedies memory = new MemoryRemedies();
    private int failures;
    private long mostSavedStates;
    private int sinceCheckpoint;
    private long retryAtMillis = Long.MIN_VALUE;
    private int narrowedCores;
    private long narrowedUntilMillis = Long.MIN_VALUE;

    /**
     * Records a failed attempt, and tells whether another is allowed.
     *
     * <p>Unless the cause is known, the next attempt waits until a dead member would have fallen quiet. If failures
     * repeat, some of the members may be unable to reach each other, and the group is halved.
     */
    boolean fail(FailureBudget.Failure kind, int cores, long quietMillis, long nowMillis) {
        failures++;
        if (kind != FailureBudget.Failure.NODE_LOST) {
            sinceCheckpoint++;
            retryAtMillis = nowMillis + Math.min(LONGEST_PAUSE_MILLIS, quietMillis * Math.ceilDiv(sinceCheckpoint, 3));
            if (sinceCheckpoint > 1) {
                narrowedCores = Math.max(1, cores / 2);
                narrowedUntilMillis = nowMillis + NARROWED_MILLIS;
            }
        }
        return budget.spend(kind);
    }

    /** Whether no attempt would follow one that lacks disk. */
    boolean isLastTry() {
        return budget.endsWith(FailureBudget.Failure.DISK_FULL);
    }

    void pauseUntil(long millis) {
        retryAtMillis = millis;
    }

    /** Notes that a node of its last group is gone, which explains that attempt's failure and ends the pause after it. */
    void memberLost(long nowMillis) {
        if (pausing(nowMillis)) {
            sinceCheckpoint = Math.max(0, sinceCheckpoint - 1);
            narrowedUntilMillis = sinceCheckpoint > 1 ? narrowedUntilMillis : Long.MIN_VALUE;
            retryAtMillis = nowMillis;
        }
    }

    /** Whether so many attempts in a row have broken that even a run that needs the memory of its group should try without links. */
    boolean keepsBreaking() {
        return sinceCheckpoint >= BREAKS_WITHOUT_LINKS;
    }

    /** Returns how many of the nodes that the user asked for the next attempt has. Once breaks repeat, each halves them. */
    int mostNodes(int spread) {
        return Math.max(1, spread >> Math.clamp(sinceCheckpoint - BREAKS_ON_ALL_NODES, 0, Integer.SIZE - 1));
    }

    void forgetBreaks() {
        sinceCheckpoint = 0;
    }

    boolean maySpill() {
        return memory.maySpill();
    }

    /** Records that the run has checkpoints from an attempt that was lost with an earlier leader. */
    void inherit(long savedStates) {
        failures++;
        mostSavedStates = savedStates;
    }

    /** Records a fault that has cost no work. The next attempt is placed as after any other. */
    void escaped() {
        failures++;
    }

    /** Records a checkpoint, and tells whether it holds more than any before it. */
    boolean checkpointed(long states) {
        boolean further = states > mostSavedStates;
        if (further) {
            sinceCheckpoint = 0;
            mostSavedStates = states;
            budget.renew();
        }
        return further;
    }

    boolean any() {
        return failures > 0;
    }

    /** Is 0 until failures repeat, and then changes with each, so that the next attempt can try other nodes. */
    int turn() {
        return sinceCheckpoint > 1 ? failures : 0;
    }

    /** It does not start on nodes that were too few for it, as long as others are expected. */
    boolean mayRetry(int nodes, boolean moreExpected, long nowMillis) {
        return !pausing(nowMillis) && !(memory.tooFew(nodes) && moreExpected);
    }

    boolean pausing(long nowMillis) {
        return nowMillis < retryAtMillis;
    }

    int mostCores(long nowMillis) {
        return nowMillis < narrowedUntilMillis ? narrowedCores : Integer.MAX_VALUE;
    }

    /** Returns how many cores it needs for the memory that comes with them, or 0 if it has never run out. */
    int coresForMemory() {
        return memory.cores();
    }
}
