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
     * if the worker's process only stands still, as in a pause of its collector.
     */
    long millis(boolean standsStill, int quietNodes, int nodes) {
        boolean massSilence = quietNodes >= MASS_SILENCE_NODES && quietNodes > nodes / 4;
        return standsStill || massSilence
                ? LONGEST_MILLIS
                : Math.clamp(3 * worstDelayMillis, SHORTEST_MILLIS, LONGEST_MILLIS);
    }
}
