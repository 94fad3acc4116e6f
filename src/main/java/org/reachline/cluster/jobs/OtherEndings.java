package org.reachline.cluster.jobs;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.catalog.Catalog;

/**
 * The endings that jobs got in another copy of the catalog, while they got their own here. A client may have been told
 * either, so both stay for as long as the job does. One thread uses it.
 */
final class OtherEndings {
    private final Catalog.Lead lead;
    private final CatalogFootprint footprint;

    /** The bytes of each, by job and digest. Their writes may still be under way. */
    private final Table<String, String, Integer> sizes = TreeBasedTable.create();

    /** One that is durable. */
    record Stored(EndRecord end, String resultKey) {}

    OtherEndings(Catalog.Lead lead, CatalogFootprint footprint) {
        this.lead = lead;
        this.footprint = footprint;
        lead.sizes(JobKeys.OTHER_RESULT)
                .forEach((key, bytes) -> note(JobKeys.jobOf(key), key.substring(key.lastIndexOf('/') + 1), bytes));
    }

    /** Adds an ending to a write, unless it is kept already. */
    void add(String job, byte[] end, byte[] result, Map<String, byte[]> puts) {
        String digest = digestOf(end);
        if (!sizes.contains(job, digest)) {
            note(job, digest, result.length);
            puts.put(keyOf(JobKeys.OTHER_END, job, digest), end);
            puts.put(keyOf(JobKeys.OTHER_RESULT, job, digest), result);
        }
    }

    /** Reads a job's from the catalog, by their dates. */
    List<Stored> of(String job) {
        return sizes.row(job).keySet().stream()
                .flatMap(digest -> lead.get(keyOf(JobKeys.OTHER_END, job, digest)).stream()
                        .map(end -> new Stored(EndRecord.read(end), keyOf(JobKeys.OTHER_RESULT, job, digest))))
                .sorted(Comparator.comparingLong(other -> other.end().endedMillis()))
                .toList();
    }

    boolean areKeptFor(String job) {
        return sizes.containsRow(job);
    }

    void forget(String job, Set<String> deletes) {
        sizes.row(job).forEach((digest, bytes) -> {
            footprint.addResult(-bytes);
            deletes.add(keyOf(JobKeys.OTHER_END, job, digest));
            deletes.add(keyOf(JobKeys.OTHER_RESULT, job, digest));
        });
        sizes.row(job).clear();
    }

    private static String digestOf(byte[] end) {
        return Hashing.farmHashFingerprint64().hashBytes(end).toString();
    }

    private void note(String job, String digest, int bytes) {
        sizes.put(job, digest, bytes);
        footprint.addResult(bytes);
    }

    private static String keyOf(String prefix, String job, String digest) {
        return prefix + job + "/" + digest;
    }
}
