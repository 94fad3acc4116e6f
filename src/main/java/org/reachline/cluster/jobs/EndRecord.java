package org.reachline.cluster.jobs;

import org.reachline.check.Status;
import org.reachline.cluster.protocol.Packed;

/**
 * How and when a job ended. The result lies beside it, so that a list of jobs need not read it.
 *
 * @param verdicts an array of {@link JobSummary.Verdict}
 * @param bytes the size of the verdicts and the result
 */
public record EndRecord(Status status, long endedMillis, Packed verdicts, int bytes) {}
