package org.reachline.explore.coordinator;

import org.reachline.explore.message.TimeAccount;

/**
 * Notices that a group has too little to do, so that its owners should scout. Seeds break sets into pieces, which costs a wide
 * search up to three times the visits. So one owner's idleness is no reason. Used by the coordinator's thread.
 */
final class StarvationWatch {
    /** A group is starved if it spends less of its time on searching. */
    private static final double LEAST_SEARCHING = 0.15;

    /** Seeds cost words little, so for those this part holds, once the search has had a window in which to widen. */
    private static final double LEAST_SEARCHING_OF_WORDS = 0.45;

    /** A search that has been wide is probably just ending, and scouts would hold its last messages up. So two busy windows excuse a lean one. */
    private static final int MOST_PATIENCE = 16;

    private final long windowNanos;
    private final boolean ofWords;
    private double leastSearching = LEAST_SEARCHING;
    private TimeAccount time = TimeAccount.NONE;
    private long sinceNanos;
    private int patience;
    private boolean starved;

    StarvationWatch(long windowNanos, boolean ofWords) {
        this.ofWords = ofWords;
        this.windowNanos = windowNanos;
    }

    /** The owners begin to expand, after a time that says nothing. */
    void restart(long nowNanos) {
        sinceNanos = nowNanos;
        time = TimeAccount.NONE;
    }

    void record(TimeAccount spent, long nowNanos) {
        time = time.plus(spent);
        if (nowNanos - sinceNanos >= windowNanos) {
            boolean lean = time.searchingNanos() < leastSearching * (time.busyNanos() + time.waitingNanos());
            patience = lean ? patience - 2 : Math.min(MOST_PATIENCE, patience + 1);
            starved |= patience <= 0;
            leastSearching = ofWords ? LEAST_SEARCHING_OF_WORDS : LEAST_SEARCHING;
            restart(nowNanos);
        }
    }

    /** Once true it stays so, since scouts need a while to get far. */
    boolean hasStarved() {
        return starved;
    }
}
