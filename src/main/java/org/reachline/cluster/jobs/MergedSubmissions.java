package org.reachline.cluster.jobs;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.catalog.Catalog;

/**
 * The submissions that merges have joined under one id. The job's ending is that of them all, so a further copy in which one is
 * still open does not run it again. One thread uses it.
 */
final class MergedSubmissions {
    private final SetMultimap<String, String> keysByJob = HashMultimap.create();

    MergedSubmissions(Catalog.Lead lead) {
        lead.sizes(JobKeys.MERGED_SUBMISSION).keySet().forEach(key -> keysByJob.put(JobKeys.jobOf(key), key));
    }

    boolean contains(JobRecord submission) {
        return keysByJob.containsEntry(submission.id(), keyOf(submission));
    }

    /** Adds to a write that two submissions are now one job. */
    void join(JobRecord own, JobRecord other, Map<String, byte[]> puts) {
        add(List.of(keyOf(own), keyOf(other)), puts);
    }

    /** Adds submissions to a write by their keys, as a leftover copy has them. */
    void add(List<String> keys, Map<String, byte[]> puts) {
        for (String key : keys) {
            if (keysByJob.put(JobKeys.jobOf(key), key)) {
                puts.put(key, Records.write(true));
            }
        }
    }

    void forget(String job, Set<String> deletes) {
        deletes.addAll(keysByJob.removeAll(job));
    }

    private static String keyOf(JobRecord submission) {
        return JobKeys.MERGED_SUBMISSION + submission.id() + "/" + submission.submittedMillis();
    }
}
