package org.reachline.cluster.jobs;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.reachline.model.task.CheckOptions;

/**
 * A job without its files.
 *
 * @param fingerprint of its sources; empty for a job of an earlier version, whose fingerprint was made in another way
 * @param submittedMillis a date, which is only shown
 * @param submittedUptimeMillis by the {@link UptimeClock}
 * @param query false for all that were submitted before 0.4.0; see {@link JobLedger#isQuery}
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
        long submittedUptimeMillis,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean query) {
    JobRecord withoutFingerprint() {
        return new JobRecord(
                id, key, owner, model, options, "", sequence, submittedMillis, submittedUptimeMillis, query);
    }

    JobRecord placed(LedgerPosition place) {
        return new JobRecord(
                id,
                key,
                owner,
                model,
                options,
                fingerprint,
                place.sequence(),
                submittedMillis,
                place.submittedUptimeMillis(),
                query);
    }
}
