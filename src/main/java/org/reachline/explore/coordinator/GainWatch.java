package org.reachline.explore.coordinator;

/**
 * Notices a group that has nothing to gain: all its owners together search for less than the time that passes, so one of them alone would be
 * as quick. The search then stays with one owner until its frontier is much wider, or for as long again as it has run.
 * A member that stood still for a while thus costs no more than that. Used by the coordinator's thread.
 */
final class GainWatch {
    /** A frontier that has grown by this factor is worth another trial. */
    private static final int WIDENING_TO_RETRY = 4;

    /** One owner gets at least so many times as long as the group had. */
    private static final int TRIALS_PER_VERDICT = 4;

    private final long leastNanos;
    private final long startNanos;
    private long trialNanos;
    private long sinceNanos;
    private long searchingNanos;
    private long widest;

    /** One owner is enough while the frontier is at most this wide, and until this time. */
    private long widestForOne = -1;

    private long untilNanos;

    /** A group is judged once it has had {@code leastNanos}. */
    GainWatch(long leastNanos, long nowNanos) {
        this.leastNanos = leastNanos;
        trialNanos = leastNanos;
        startNanos = nowNanos;
        sinceNanos = nowNanos;
    }

    /**
     * The owners have changed, and are judged anew.
     *
     * @param gatheringNanos about how long it would take to move the states so far to one owner. They are not judged before they have had as long.
     */
    void restart(long gatheringNanos, long nowNanos) {
        trialNanos = Math.max(leastNanos, gatheringNanos);
        sinceNanos = nowNanos;
        searchingNanos = 0;
        widest = 0;
    }

    /** Takes what a group of several owners has reported since the last call. */
    void observe(long searchedNanos, long frontier, long nowNanos) {
        searchingNanos += searchedNanos;
        widest = Math.max(widest, frontier);
        long passedNanos = nowNanos - sinceNanos;
        boolean gainless = passedNanos >= trialNanos && searchingNanos < passedNanos;
        widestForOne = gainless ? WIDENING_TO_RETRY * widest : -1;
        untilNanos = nowNanos + Math.max(TRIALS_PER_VERDICT * passedNanos, nowNanos - startNanos);
    }

    boolean wantsOneOwner(long frontier, long nowNanos) {
        return frontier <= widestForOne && nowNanos < untilNanos;
    }
}
