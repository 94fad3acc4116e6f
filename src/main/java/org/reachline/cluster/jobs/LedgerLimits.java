package org.reachline.cluster.jobs;

import java.time.Duration;

/**
 * How much the catalog holds. Past any of the limits a submission is refused. A job that was accepted always gets room
 * for its result.
 *
 * @param heapBytes for keeping track of the jobs and the parts of their sources
 * @param diskBytes of compressed sources and results
 * @param retention how long a job is kept after it has ended, by the {@link UptimeClock}, if no member says otherwise
 */
public record LedgerLimits(int openJobs, int openJobsOfOneOwner, long heapBytes, long diskBytes, Duration retention) {
    public static final LedgerLimits DEFAULT =
            new LedgerLimits(10_000, 4_000, 320 << 20, 8L << 30, Duration.ofDays(30));
}
