package org.reachline.cluster.jobs;

import java.util.Comparator;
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
 * @param submissionKeys those of its {@link MergedSubmissions}
 * @param confirmed whether the leftover knew the job and that ending to be committed. Otherwise no client may have seen them.
 */
record LeftoverJob(
        byte[] record,
        StoredJob stored,
        long ageMillis,
        Map<String, byte[]> parts,
        Optional<Ending> ending,
        List<Ending> otherEndings,
        List<String> submissionKeys,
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
     * Tells whether this has the answer that a job with its id ended without, or is still owed one. Any open submission that is new to the catalog is owed
     * one, whatever its date: nobody has cancelled it, and it has not failed. An answer serves every submission, since all have the same files and options.
     */
    boolean supersedes(Status othersEnd, boolean isNewSubmission) {
        return confirmed
                && !othersEnd.isAnswer()
                && ending.map(own -> own.brief().status().isAnswer()).orElse(isNewSubmission);
    }

    /** Returns this as it would stand had it ended without an answer, if it is open and keeps one for that case. */
    LeftoverJob settled() {
        return otherEndings.stream()
                .filter(kept -> ending.isEmpty() && kept.brief().status().isAnswer())
                .max(Comparator.comparing(kept -> EndRecord.read(kept.end()), EndRecord.PREFERENCE))
                .map(answer -> new LeftoverJob(
                        record, stored, ageMillis, parts, Optional.of(answer), otherEndings, submissionKeys, confirmed))
                .orElse(this);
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
        return new LeftoverJob(record, stored, ageMillis, all, ending, otherEndings, submissionKeys, confirmed);
    }
}
