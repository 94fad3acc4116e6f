package org.reachline.explore.shard;

import org.reachline.platform.failure.NoVerdictException;

/**
 * Limits how often a search for paths reads its log again, in place of the visited states that it had to forget. That cost grows
 * with the square of the states, and the verdict waits for it. It reads no clock. Not thread-safe.
 */
public final class Rereading {
    private static final int SURE_PASSES = 32;

    /** A short log may be read more often, until this many states are read in all. That takes some minutes. */
    private static final long MOST_STATES = 1L << 32;

    private int passes;
    private long states;

    /** Throws {@link NoVerdictException} if no further pass over the log is allowed. */
    public void beginPass() {
        if (++passes > SURE_PASSES && states > MOST_STATES) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.OVER_BUDGET, "the states before a goal take too many times the memory");
        }
    }

    public void read(int count) {
        states += count;
    }
}
