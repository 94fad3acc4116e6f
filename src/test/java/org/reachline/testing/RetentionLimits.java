package org.reachline.testing;

import java.time.Duration;
import org.reachline.cluster.jobs.LedgerLimits;

/** A ledger's usual limits, with another time for which it keeps ended jobs. */
public final class RetentionLimits {
    private RetentionLimits() {}

    public static LedgerLimits of(Duration retention) {
        LedgerLimits usual = LedgerLimits.DEFAULT;
        return new LedgerLimits(
                usual.openJobs(), usual.openJobsOfOneOwner(), usual.heapBytes(), usual.diskBytes(), retention);
    }
}
