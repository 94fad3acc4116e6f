package org.reachline.cluster.schedule;

/**
 * Notices a rush of submissions. Cores that are idle at its start are about to be needed, so no task should be spread
 * over them.
 */
final class Arrivals {
    private static final long RUSH_MILLIS = 1_000;

    private long latestMillis = Long.MIN_VALUE;
    private long previousMillis = Long.MIN_VALUE;

    void admitted(long nowMillis) {
        previousMillis = latestMillis;
        latestMillis = nowMillis;
    }

    boolean rush(long nowMillis) {
        return previousMillis > nowMillis - RUSH_MILLIS;
    }
}
