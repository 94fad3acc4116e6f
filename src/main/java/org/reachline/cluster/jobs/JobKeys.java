package org.reachline.cluster.jobs;

import com.google.common.base.Splitter;
import org.reachline.catalog.protocol.CopySummary;

/** The prefixes of the catalog's keys for a job. Its id follows each. */
final class JobKeys {
    /** A {@link StoredJob}. */
    static final String JOB = CopySummary.JOB_PREFIX;

    /** An {@link EndRecord}, which is written and deleted together with the result. */
    static final String END = "end/";

    static final String RESULT = "result/";

    /** A {@link LedgerPosition}, for a job that came from a leftover copy. */
    static final String PLACED_JOB = "placed-job/";

    /** For a job with endings from a leftover copy, the time of its newest by this catalog's {@link UptimeClock}. */
    static final String PLACED_END = "placed-end/";

    /** Like {@link #END}, for one of the {@link OtherEndings}. A slash and the record's digest follow the id. */
    static final String OTHER_END = "other-end/";

    static final String OTHER_RESULT = "other-result/";

    /** Only release 0.6.0 wrote these. They are deleted with their job, and never read. A slash and a date follow the id. */
    static final String MERGED_SUBMISSION = "merged-submission/";

    private JobKeys() {}

    /** Returns the id in any of these keys. */
    static String jobOf(String key) {
        return Splitter.on('/').splitToList(key).get(1);
    }
}
