package org.reachline.cluster.jobs;

import java.util.Optional;

/**
 * Where a job stands in this catalog's order, and on its {@link UptimeClock}. A record from a leftover copy is stored
 * byte for byte, so it still has the other catalog's numbers, and these are kept beside it.
 */
record LedgerPosition(long sequence, long submittedUptimeMillis) {
    /** Returns a job with the numbers of its stored placement, if it has one. */
    static JobRecord applied(JobRecord job, Optional<byte[]> stored) {
        return stored.map(value -> job.placed(Records.read(value, LedgerPosition.class)))
                .orElse(job);
    }

    /** Returns an ending with the time that is stored beside it, if there is one. */
    static EndRecord.Brief applied(EndRecord.Brief end, Optional<byte[]> stored) {
        return stored.map(value -> end.endedAt(Records.read(value, Long.class))).orElse(end);
    }
}
