package org.reachline.cluster.jobs;

import java.time.Duration;

/**
 * How much the catalog holds. Past the limits on open jobs a submission is refused; past the others the jobs that ended
 * first are forgotten.
 *
 * @param bytes of compressed files and results
 * @param retention how long a job is kept after it has ended
 */
public record LedgerLimits(int openJobs, int openJobsOfOneOwner, int endedJobs, long bytes, Duration retention) {
    public static final LedgerLimits DEFAULT = new LedgerLimits(10_000, 4_000, 20_000, 192 << 20, Duration.ofDays(30));

    public LedgerLimits withRetention(Duration newRetention) {
        return new LedgerLimits(openJobs, openJobsOfOneOwner, endedJobs, bytes, newRetention);
    }
}
