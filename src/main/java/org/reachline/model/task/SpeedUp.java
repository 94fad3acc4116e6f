package org.reachline.model.task;

/**
 * What a search gains from a group of owners. Two losses multiply: the owners do more work than one alone, and each waits
 * for the others. The runs behind the figures are in {@code journal/sizing-groups.md}.
 *
 * @param waitingPerPeer how long an owner waits on account of each other owner, for each unit of time that it works. At
 *     0.1, a group of 11 works for half of the time, and no group is even 6 times as fast as one owner.
 */
public record SpeedUp(double waitingPerPeer) {
    /** A large group does this many times the work of one owner, since it writes batches and shares no memos. */
    private static final double MOST_WORK_FACTOR = 1.75;

    /** Owners commonly work for half of the time in a group of this part of the cores that their search can use. */
    private static final double HALF_BUSY_PART = 1.0 / 3;

    private static final int LEAST_HALF_BUSY_PEERS = 2;

    /** Once its owners wait this many times as long as they work, no measured line gained from more of them. */
    private static final int MOST_WAITING = 3;

    /** Returns what to expect of a search that has not been spread yet. */
    public static SpeedUp usual(int usefulCores) {
        return new SpeedUp(1 / (HALF_BUSY_PART * usefulCores + LEAST_HALF_BUSY_PEERS));
    }

    /** Returns how many times the processor time of one owner so many take. */
    public static double workFactor(double owners) {
        return MOST_WORK_FACTOR - (MOST_WORK_FACTOR - 1) / owners;
    }

    /** Returns how many times as fast as one owner so many are. */
    public double on(int owners) {
        return owners / workFactor(owners) / (1 + waitingPerPeer * (owners - 1));
    }

    /** Returns the largest group that is worth having. */
    public int mostOwners() {
        return (int) (1 + MOST_WAITING / waitingPerPeer);
    }
}
