package org.reachline.explore.group;

import java.util.concurrent.TimeUnit;

/**
 * How long one party has waited for word from another, and when it should probe that one. Time in which it was itself at one
 * piece of work hardly counts, since it could then neither probe nor listen. Used by the waiting party's thread.
 */
public final class Silence {
    public static final long PROBE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long FIRST_PROBE_NANOS = TimeUnit.SECONDS.toNanos(15);

    private long lookedNanos;
    private long silentNanos;
    private long untilProbeNanos = FIRST_PROBE_NANOS;

    public Silence(long nowNanos) {
        lookedNanos = nowNanos;
    }

    /** Lets the time since the last call pass, and tells whether to probe now. */
    public boolean probeDue(long nowNanos) {
        long waitedNanos = Math.min(PROBE_PAUSE_NANOS, nowNanos - lookedNanos);
        lookedNanos = nowNanos;
        silentNanos += waitedNanos;
        untilProbeNanos -= waitedNanos;
        if (untilProbeNanos > 0) {
            return false;
        }
        untilProbeNanos = PROBE_PAUSE_NANOS;
        return true;
    }

    public boolean isLongerThan(long nanos) {
        return silentNanos > nanos;
    }

    /** Notes that the other party is busy. It is waited for anew, and the probes go on. */
    public void excuse() {
        silentNanos = 0;
    }
}
