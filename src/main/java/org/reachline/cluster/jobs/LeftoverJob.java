package org.reachline.cluster.jobs;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A job as a leftover copy holds it. The two catalogs' clocks have nothing in common, so its times are ages.
 *
 * <p>An id names a check, which may have been submitted more than once: after it expired, or in two copies.
 *
 * @param parts the stored values of those parts of its sources that have been fetched, by digest
 * @param ending the one that the leftover served
 */
record LeftoverJob(
        byte[] record,
        StoredJob stored,
        long ageMillis,
        Map<String, byte[]> parts,
        Optional<Ending> ending,
        List<Ending> otherEndings) {
    /** An ending's two stored values, and what they say. */
    record Ending(byte[] end, byte[] result, EndRecord.Brief brief, long ageMillis) {}

    List<Ending> allEndings() {
        return Stream.concat(ending.stream(), otherEndings.stream()).toList();
    }

    /** Tells whether this is the same submission as another, and has ended with an answer. */
    boolean answers(JobRecord other) {
        return isSameSubmissionAs(other)
                && ending.filter(own -> own.brief().status().isAnswer()).isPresent();
    }

    /** Tells whether this is another submission of a job's check, and has not ended. */
    boolean isOpenAndNot(JobRecord other) {
        return ending.isEmpty() && !isSameSubmissionAs(other);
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
        return new LeftoverJob(record, stored, ageMillis, all, ending, otherEndings);
    }

    private boolean isSameSubmissionAs(JobRecord other) {
        return stored.job().submittedMillis() == other.submittedMillis();
    }
}
