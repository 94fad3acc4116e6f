package org.reachline.cluster.jobs;

import org.reachline.task.CheckOptions;

/**
 * A job without its files.
 *
 * @param fingerprint of its sources; empty for a job of version 1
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
        long submittedUptimeMillis) {}
