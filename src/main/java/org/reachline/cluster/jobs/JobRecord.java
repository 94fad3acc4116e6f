package org.reachline.cluster.jobs;

import org.reachline.task.CheckOptions;

/**
 * A job without its files.
 *
 * @param fingerprint of its sources; empty for a job of an earlier version, whose fingerprint was made in another way
 * @param submittedMillis a date, which is only shown
 * @param submittedUptimeMillis by the {@link UptimeClock}
 */
public record JobRecord(
        String id,
        String key,
        String owner,
        String model,
        CheckOptions options,
        String fingerprint,
        long sequence,
        long submittedMillis,
        long submittedUptimeMillis) {
    JobRecord withoutFingerprint() {
        return new JobRecord(id, key, owner, model, options, "", sequence, submittedMillis, submittedUptimeMillis);
    }
}
