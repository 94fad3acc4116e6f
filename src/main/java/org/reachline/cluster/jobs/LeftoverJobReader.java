package org.reachline.cluster.jobs;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.leftover.PagedTable;

/** Reads the jobs of a leftover copy. Calls block, and throw {@link DamageException} for a job that is not whole. */
final class LeftoverJobReader {
    private final PagedTable leftover;
    private final Multimap<String, String> otherEndKeys;

    /** Was stored a little before the copy's last writes, so an age errs on the young side. */
    private final long uptimeMillis;

    LeftoverJobReader(PagedTable leftover) throws IOException {
        this.leftover = leftover;
        otherEndKeys = Multimaps.index(leftover.fingerprints(JobKeys.OTHER_END).keySet(), JobKeys::jobOf);

        uptimeMillis = leftover.readIfWhole(UptimeClock.KEY)
                .map(value -> Records.read(value, Long.class))
                .orElse(0L);
    }

    /** Returns where a job stands in the leftover's order. */
    long sequenceOf(String id) throws IOException {
        Map<String, byte[]> values = leftover.read(List.of(JobKeys.JOB + id, JobKeys.PLACED_JOB + id));
        return placed(id, values).sequence();
    }

    /** Reads a job with its endings, and none of its parts. */
    LeftoverJob read(String id) throws IOException {
        List<String> keys = new ArrayList<>();
        for (String prefix :
                List.of(JobKeys.JOB, JobKeys.PLACED_JOB, JobKeys.END, JobKeys.PLACED_END, JobKeys.RESULT)) {
            keys.add(prefix + id);
        }
        otherEndKeys.get(id).forEach(key -> keys.addAll(List.of(key, otherResultKey(key))));

        Map<String, byte[]> values = leftover.read(keys);

        Optional<LeftoverJob.Ending> own = values.containsKey(JobKeys.END + id)
                ? Optional.of(ending(id, JobKeys.END + id, JobKeys.RESULT + id, values))
                : Optional.empty();
        List<LeftoverJob.Ending> endings = new ArrayList<>();
        for (String key : otherEndKeys.get(id)) {
            endings.add(ending(id, key, otherResultKey(key), values));
        }
        byte[] record = required(JobKeys.JOB + id, values);
        long ageMillis = ageOf(placed(id, values).submittedUptimeMillis());
        return new LeftoverJob(record, StoredJob.read(record), ageMillis, Map.of(), own, endings);
    }

    /** Returns the stored values of parts, by digest. */
    Map<String, byte[]> readParts(List<String> digests) throws IOException {
        Map<String, byte[]> values = leftover.read(Lists.transform(digests, digest -> SourceParts.PREFIX + digest));
        Map<String, byte[]> parts = new HashMap<>();
        for (String digest : digests) {
            parts.put(digest, required(SourceParts.PREFIX + digest, values));
        }
        return parts;
    }

    private LeftoverJob.Ending ending(String id, String endKey, String resultKey, Map<String, byte[]> values)
            throws DamageException {
        byte[] end = required(endKey, values);
        EndRecord.Brief brief = LedgerPosition.applied(
                EndRecord.read(end).brief(), Optional.ofNullable(values.get(JobKeys.PLACED_END + id)));
        return new LeftoverJob.Ending(end, required(resultKey, values), brief, ageOf(brief.endedUptimeMillis()));
    }

    private long ageOf(long readingMillis) {
        return Math.max(0, uptimeMillis - readingMillis);
    }

    private static JobRecord placed(String id, Map<String, byte[]> values) throws DamageException {
        return LedgerPosition.applied(
                StoredJob.read(required(JobKeys.JOB + id, values)).job(),
                Optional.ofNullable(values.get(JobKeys.PLACED_JOB + id)));
    }

    private static String otherResultKey(String endKey) {
        return JobKeys.OTHER_RESULT + endKey.substring(JobKeys.OTHER_END.length());
    }

    private static byte[] required(String key, Map<String, byte[]> values) throws DamageException {
        byte[] value = values.get(key);
        if (value == null) {
            throw new DamageException(key + " is missing");
        }
        return value;
    }
}
