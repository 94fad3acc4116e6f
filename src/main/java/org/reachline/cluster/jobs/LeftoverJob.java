package org.reachline.cluster.jobs;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.check.Status;

/**
 * A job as a leftover copy holds it. The two catalogs' clocks have nothing in common, so its times are ages.
 *
 * <p>An id names a check, which may have been submitted more than once: after it expired, or in two copies.
 *
 * @param parts the stored values of those parts of its sources that have been fetched, by digest
 * @param ending the one that the leftover served
 * @param confirmed whether the leftover knew the job and that ending to be committed. Otherwise no client may have seen them.
 */
record LeftoverJob(
        byte[] record,
        StoredJob stored,
        long ageMillis,
        Map<String, byte[]> parts,
        Optional<Ending> ending,
        List<Ending> otherEndings,
        boolean confirmed) {
    /** An ending's two stored values, and what they say. */
    record Ending(byte[] end, byte[] result, EndRecord.Brief brief, long ageMillis) {}

    List<Ending> allEndings() {
        return Stream.concat(ending.stream(), otherEndings.stream()).toList();
    }

    boolean isSameSubmissionAs(JobRecord other) {
        return stored.job().submittedMillis() == other.submittedMillis();
    }

    boolean isLaterSubmissionThan(JobRecord other) {
        return stored.job().submittedMillis() > other.submittedMillis();
    }

    /**
     * Tells whether this has the answer that a job with its id ended without, or is still owed one. A submission within that job's retention is
     * owed none: it only repeats that job's, and one catalog would have answered it with that ending.
     */
    boolean supersedes(JobRecord other, EndRecord othersEnd, Duration retention) {
        return confirmed
                && othersEnd.status() != Status.COMPLETE
                && ending.map(own -> own.brief().status() == Status.COMPLETE
                                && (isSameSubmissionAs(other) || isLaterSubmissionThan(other)))
                        .orElse(stored.job().submittedMillis() - othersEnd.endedMillis() >= retention.toMillis());
    }

    long bytes() {
        return record.length
                + parts.values().stream().mapToLong(part -> part.length).sum()
                + allEndings().stream()
                        .mapToLong(each -> (long) each.end().length + each.result().length)
                        .sum();
    }

    LeftoverJob withParts(Map<String, byte[]> more) {
        Map<String, byte[]> all = new HashMap<>(parts);
        all.putAll(more);
        return new LeftoverJob(record, stored, ageMillis, all, ending, otherEndings, confirmed);
    }
}
