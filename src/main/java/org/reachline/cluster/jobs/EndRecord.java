package org.reachline.cluster.jobs;

import org.reachline.check.Status;
import org.reachline.cluster.protocol.JobOutline;
import org.reachline.cluster.protocol.Packed;
import org.reachline.model.task.JudgingRules;

/**
 * How and when a job ended. The result lies beside it, so that a list of jobs need not read it.
 *
 * @param endedMillis a date, which is only shown
 * @param endedUptimeMillis by the {@link UptimeClock}. Version 1 has none, and so counts as ended at the upgrade.
 * @param verdicts a {@link JobOutline}
 * @param bytes the size of the verdicts and the result
 * @param rules those that judged the result
 */
public record EndRecord(
        Status status, long endedMillis, long endedUptimeMillis, Packed verdicts, int bytes, JudgingRules rules) {
    /** The last version of the records that holds no rules, which is that of 0.4.0. */
    private static final int LAST_WITHOUT_RULES = 4;

    private static final JudgingRules OF_THAT_VERSION = new JudgingRules(2, 2, 2);
    private static final JudgingRules OF_EARLIER_VERSIONS = new JudgingRules(1, 1, 1);

    /** The part that stays on the leader's heap. */
    public record Brief(Status status, long endedUptimeMillis, int bytes) {
        Brief endedAt(long uptimeMillis) {
            return new Brief(status, uptimeMillis, bytes);
        }
    }

    static EndRecord read(byte[] record) {
        EndRecord end = Records.read(record, EndRecord.class);
        int version = Records.version(record);
        if (version > LAST_WITHOUT_RULES) {
            return end;
        }
        JudgingRules rules = version == LAST_WITHOUT_RULES ? OF_THAT_VERSION : OF_EARLIER_VERSIONS;
        return new EndRecord(end.status, end.endedMillis, end.endedUptimeMillis, end.verdicts, end.bytes, rules);
    }

    EndRecord withVerdicts(Packed others) {
        return new EndRecord(status, endedMillis, endedUptimeMillis, others, bytes, rules);
    }

    Brief brief() {
        return new Brief(status, endedUptimeMillis, bytes);
    }
}
