package org.reachline.cluster.leader;

/**
 * How long a worker may be silent before it is given up, beyond the slack of the heartbeats. It is longer while there
 * are signs of overload, when silence is more likely a delay than a death, and giving nodes up would only add to the
 * load.
 */
final class SilenceAllowance {
    private static final long SHORTEST_MILLIS = 3_000;
    private static final long LONGEST_MILLIS = 8_000;
    private static final long MEMORY_MILLIS = 20_000;

    /**
     * A process that holds many states pauses for longer, and those take about this long to make again. So to wait for it is the lesser
     * risk. See {@code journal/mending-a-search.md}.
     */
    private static final long MILLIS_PER_GIB_HELD = 8_000;

    /** Fewer are made again within a second or two. */
    private static final long LEAST_BYTES_TO_AWAIT = 256 << 20;

    /** A search gives up a silent member after 30 s by itself. */
    private static final long LONGEST_STANDSTILL_MILLIS = 20_000;

    private static final int MASS_SILENCE_NODES = 3;

    private long worstDelayMillis;
    private long forgetAtMillis;

    /** Notes that a worker has spoken after this long. */
    void heardAfter(long silenceMillis, long nowMillis) {
        if (silenceMillis >= worstDelayMillis || nowMillis >= forgetAtMillis) {
            worstDelayMillis = silenceMillis;
            forgetAtMillis = nowMillis + MEMORY_MILLIS;
        }
    }

    /**
     * Returns three times the longest recent silence that ended well, or the longest wait if many are quiet at once, or
     * if the worker's process only stands still, as in a pause of its collector. Such a worker gets more for the memory that its work holds.
     */
    long millis(boolean standsStill, long heldBytes, int quietNodes, int nodes) {
        if (standsStill && heldBytes >= LEAST_BYTES_TO_AWAIT) {
            return Math.min(
                    LONGEST_STANDSTILL_MILLIS,
                    LONGEST_MILLIS + (long) (MILLIS_PER_GIB_HELD * ((double) heldBytes / (1 << 30))));
        }
        boolean massSilence = quietNodes >= MASS_SILENCE_NODES && quietNodes > nodes / 4;
        return standsStill || massSilence
                ? LONGEST_MILLIS
                : Math.clamp(3 * worstDelayMillis, SHORTEST_MILLIS, LONGEST_MILLIS);
    }
}
