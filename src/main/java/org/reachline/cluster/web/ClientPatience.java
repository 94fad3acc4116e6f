package org.reachline.cluster.web;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.UnavailableException;

/**
 * Decides how long a client tries a cluster that does not answer. The more it has heard from the cluster, the longer:
 * a cluster that is down is reported soon, and one that restarts under a waiting client is waited for. Thread-safe.
 */
final class ClientPatience {
    private static final Duration UNHEARD = Duration.ofSeconds(8);
    /** Outlasts the slowest change of leader: 30 s until one whose disk hangs gives up, and then several elections. */
    private static final Duration UNAVAILABLE = Duration.ofSeconds(45);

    private static final Duration SERVED = Duration.ofMinutes(3);

    private final LongSupplier nanoClock;
    private Duration limit = UNHEARD;
    private @Nullable Long outageStartNanos;
    private @Nullable String lastCause;
    private long gaveUpNanos;

    ClientPatience(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    long nowNanos() {
        return nanoClock.getAsLong();
    }

    synchronized void served() {
        limit = SERVED;
        outageStartNanos = null;
        lastCause = null;
    }

    /** Notes that a member is up, although it cannot serve. */
    synchronized void heard() {
        limit = Comparators.max(limit, UNAVAILABLE);
    }

    /** Returns the failure of a call whose time is up, which is also that of the calls that were waiting behind it. */
    synchronized UnavailableException giveUp(String cause) {
        lastCause = cause;
        gaveUpNanos = nowNanos();
        return new UnavailableException(cause);
    }

    /** Fails a call at once if another has just given up. One round of silent members takes as long as all patience. */
    synchronized void requireHope() {
        if (lastCause != null && nowNanos() - gaveUpNanos < UNHEARD.toNanos()) {
            throw new UnavailableException(lastCause);
        }
    }

    /** Notes that a call has failed on every member. Calls share an outage, so that they do not each wait it out. */
    synchronized boolean isExhausted(long callStartNanos) {
        long now = nowNanos();
        if (outageStartNanos == null) {
            outageStartNanos = now;
        }
        return Math.max(now - callStartNanos, now - outageStartNanos) >= limit.toNanos();
    }
}
