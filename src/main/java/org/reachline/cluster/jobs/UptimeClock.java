package org.reachline.cluster.jobs;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.protocol.ClusterEnvironment;

/**
 * How long the catalog has had a leader, over all its leads. Retention and the ages of jobs go by this clock, never by
 * dates. For one thread.
 *
 * <p>It is never fast. Time counts only as far as the leader's monotonic clock and its wall clock both saw it pass, and
 * in short steps, so no jump of either or both adds to it. A new leader goes on from the last reading that was stored.
 */
final class UptimeClock {
    static final String KEY = "clock/uptime";

    private static final Duration LONGEST_STEP = Duration.ofSeconds(10);
    private static final long BUSY_PERIOD_MILLIS = 5_000;
    private static final long IDLE_PERIOD_MILLIS = 60_000;
    private static final int LEAST_STORES_IN_RETENTION = 20;

    private final Catalog.Lead lead;
    private final ClusterEnvironment environment;
    private long uptimeMillis;
    private long storedMillis;
    private long latestMillis;
    private long monotonicMillis;
    private long wallMillis;

    UptimeClock(Catalog.Lead lead, ClusterEnvironment environment) {
        this.lead = lead;
        this.environment = environment;
        storedMillis =
                lead.get(KEY).map(value -> Records.read(value, Long.class)).orElse(0L);
        uptimeMillis = storedMillis;
        monotonicMillis = environment.nowMillis();
        wallMillis = environment.wallMillis();
    }

    /** Takes note of a reading that an earlier lead stored with a job. */
    void notBefore(long readingMillis) {
        uptimeMillis = Math.max(uptimeMillis, readingMillis);
    }

    /** Never goes back. */
    long nowMillis() {
        long agreedMillis = Math.min(environment.nowMillis() - monotonicMillis, environment.wallMillis() - wallMillis);
        latestMillis = Math.max(latestMillis, uptimeMillis + Math.clamp(agreedMillis, 0, LONGEST_STEP.toMillis()));
        return latestMillis;
    }

    /** Ends a step. Is to be called about twice a second. */
    void advance() {
        uptimeMillis = nowMillis();
        monotonicMillis = environment.nowMillis();
        wallMillis = environment.wallMillis();
    }

    /**
     * Stores the reading from time to time. What a change of leader loses is then little beside the retention, and beside
     * the ages of the open jobs if there are any.
     *
     * @param alongside gives further entries for the same write
     */
    void store(boolean hasOpenJobs, Duration retention, Supplier<Map<String, byte[]>> alongside) {
        long periodMillis = Math.min(
                hasOpenJobs ? BUSY_PERIOD_MILLIS : IDLE_PERIOD_MILLIS,
                retention.toMillis() / LEAST_STORES_IN_RETENTION);
        if (uptimeMillis - storedMillis >= periodMillis) {
            storedMillis = uptimeMillis;
            Map<String, byte[]> puts = new HashMap<>(alongside.get());
            puts.put(KEY, Records.write(storedMillis));
            var _ = lead.write(puts, Set.of());
        }
    }
}
