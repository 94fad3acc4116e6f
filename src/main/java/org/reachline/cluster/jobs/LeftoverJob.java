package org.reachline.cluster.jobs;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A job as a leftover copy holds it. The two catalogs' clocks have nothing in common, so its times are ages.
 *
 * @param parts the stored values of those parts of its sources that have been fetched, by digest
 * @param endings first the one that the leftover served, if any
 */
record LeftoverJob(byte[] record, StoredJob stored, long ageMillis, Map<String, byte[]> parts, List<Ending> endings) {
    /** An ending's two stored values, and what they say. */
    record Ending(byte[] end, byte[] result, EndRecord.Brief brief, long ageMillis) {}

    long bytes() {
        return record.length
                + parts.values().stream().mapToLong(part -> part.length).sum()
                + endings.stream()
                        .mapToLong(ending -> (long) ending.end().length + ending.result().length)
                        .sum();
    }

    LeftoverJob withParts(Map<String, byte[]> more) {
        Map<String, byte[]> all = new HashMap<>(parts);
        all.putAll(more);
        return new LeftoverJob(record, stored, ageMillis, all, endings);
    }
}
