package org.reachline.explore.disk;

/**
 * Says when a {@link RunAhead} is due: after some turns that each loaded far more states than they found. A run that was not
 * followed by many new states may have met only old ones, so the next waits twice as long. One thread uses it.
 */
final class LeanTurns {
    private static final int LOADED_PER_FOUND = 16;
    private static final int MET_PER_FOUND = 4;
    private static final int LEAST_PATIENCE = 4;

    private long patience = LEAST_PATIENCE;
    private long lean;
    private long found;
    private long met;

    /** Notes a turn, and returns whether to run ahead from it. That takes new states, so a finite search has finitely many runs. */
    boolean callForRunAfter(long loadedStates, long newStates) {
        found += Math.max(0, newStates);
        if (newStates <= 0 || newStates > loadedStates / LOADED_PER_FOUND || ++lean < patience) {
            return false;
        }
        patience = found < met / MET_PER_FOUND ? 2 * patience : Math.max(LEAST_PATIENCE, patience / 2);
        lean = 0;
        found = 0;
        return true;
    }

    /** Notes how many states the present run has met. */
    void ranThrough(long states) {
        met = states;
    }
}
