package org.reachline.cluster.jobs;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.MissingPartsException;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.SourcePart;

/** The parts of all jobs' sources, each stored once under its digest for as long as a job names it. For one thread. */
final class SourceParts {
    static final String PREFIX = "file/";

    private final Catalog.Lead lead;
    private final CatalogFootprint footprint;
    private final Multiset<String> references = HashMultiset.create();

    /** The bytes that each part takes in the catalog. */
    private final Map<String, Integer> sizes = new HashMap<>();

    SourceParts(Catalog.Lead lead, CatalogFootprint footprint) {
        this.lead = lead;
        this.footprint = footprint;
        lead.sizes(PREFIX).forEach((key, size) -> add(key.substring(PREFIX.length()), size));
    }

    /** Returns the size of some parts. Throws {@link MissingPartsException} if one is neither carried nor stored. */
    long wholeSize(List<SourcePart> parts) {
        Map<String, Integer> carried = new HashMap<>();
        Set<String> missing = new LinkedHashSet<>();
        long bytes = 0;
        for (SourcePart part : parts) {
            if (part.content() != null) {
                carried.put(part.digest(), part.size());
            }
            Integer size = carried.getOrDefault(part.digest(), sizes.get(part.digest()));
            if (size == null) {
                missing.add(part.digest());
            } else {
                bytes += size;
            }
        }
        if (!missing.isEmpty()) {
            throw new MissingPartsException(List.copyOf(missing));
        }
        return bytes;
    }

    /** Adds those parts to a write that no job names yet. A part of an earlier write is durable before this one is. */
    void store(List<SourcePart> parts, Map<String, byte[]> puts) {
        for (SourcePart part : parts) {
            references.add(part.digest());
            if (!sizes.containsKey(part.digest())) {
                put(part.digest(), Records.write(requireNonNull(part.content())), puts);
            }
        }
    }

    /**
     * Likewise for a job of a leftover copy, whose parts come as they were stored. Throws {@link MissingPartsException},
     * and changes nothing, if one is neither carried nor stored.
     */
    void adopt(List<String> digests, Map<String, byte[]> carried, Map<String, byte[]> puts) {
        List<String> lacking = digests.stream()
                .distinct()
                .filter(digest -> !sizes.containsKey(digest))
                .toList();
        List<String> missing =
                lacking.stream().filter(digest -> !carried.containsKey(digest)).toList();
        if (!missing.isEmpty()) {
            throw new MissingPartsException(missing);
        }
        references.addAll(digests);
        lacking.forEach(digest -> put(digest, requireNonNull(carried.get(digest)), puts));
    }

    /** Notes the parts of a job that an earlier lead stored. */
    void retain(List<String> digests) {
        references.addAll(digests);
    }

    /** Adds the parts that only this job named to a write's deletions. */
    void release(List<String> digests, Set<String> deletes) {
        for (String digest : digests) {
            if (references.remove(digest, 1) == 1) {
                footprint.removePart(requireNonNull(sizes.remove(digest)));
                deletes.add(PREFIX + digest);
            }
        }
    }

    Packed read(String digest) {
        return Records.read(Records.get(lead, PREFIX + digest), Packed.class);
    }

    private void put(String digest, byte[] value, Map<String, byte[]> puts) {
        add(digest, value.length);
        puts.put(PREFIX + digest, value);
    }

    private void add(String digest, int size) {
        sizes.put(digest, size);
        footprint.addPart(size);
    }
}
