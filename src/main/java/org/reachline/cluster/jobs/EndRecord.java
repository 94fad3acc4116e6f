package org.reachline.cluster.jobs;

import org.reachline.check.Status;
import org.reachline.cluster.protocol.JobOutline;
import org.reachline.cluster.protocol.Packed;

/**
 * How and when a job ended. The result lies beside it, so that a list of jobs need not read it.
 *
 * @param endedMillis a date, which is only shown
 * @param endedUptimeMillis by the {@link UptimeClock}. Version 1 has none, and so counts as ended at the upgrade.
 * @param verdicts a {@link JobOutline}
 * @param bytes the size of the verdicts and the result
 */
public record EndRecord(Status status, long endedMillis, long endedUptimeMillis, Packed verdicts, int bytes) {
    /** The part that stays on the leader's heap. */
    public record Brief(Status status, long endedUptimeMillis, int bytes) {
        Brief endedAt(long uptimeMillis) {
            return new Brief(status, uptimeMillis, bytes);
        }
    }

    Brief brief() {
        return new Brief(status, endedUptimeMillis, bytes);
    }
}
