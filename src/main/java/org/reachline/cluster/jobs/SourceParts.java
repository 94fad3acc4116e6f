package org.reachline.cluster.jobs;

import static java.util.Objects.requireNonNull;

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
    private final Map<String, Part> stored = new HashMap<>();

    /** The bytes that a part takes in the catalog, and how often jobs name it. */
    private static final class Part {
        final int size;
        int references;

        Part(int size) {
            this.size = size;
        }
    }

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
            Integer size = carried.get(part.digest());
            Part known = stored.get(part.digest());
            if (size != null) {
                bytes += size;
            } else if (known != null) {
                bytes += known.size;
            } else {
                missing.add(part.digest());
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
            if (!stored.containsKey(part.digest())) {
                put(part.digest(), Records.write(requireNonNull(part.content())), puts);
            }
            retain(List.of(part.digest()));
        }
    }

    /**
     * Likewise for a job of a leftover copy, whose parts come as they were stored. Throws {@link MissingPartsException},
     * and changes nothing, if one is neither carried nor stored.
     */
    void adopt(List<String> digests, Map<String, byte[]> carried, Map<String, byte[]> puts) {
        List<String> lacking = digests.stream()
                .distinct()
                .filter(digest -> !stored.containsKey(digest))
                .toList();
        List<String> missing =
                lacking.stream().filter(digest -> !carried.containsKey(digest)).toList();
        if (!missing.isEmpty()) {
            throw new MissingPartsException(missing);
        }
        lacking.forEach(digest -> put(digest, requireNonNull(carried.get(digest)), puts));
        retain(digests);
    }

    /** Notes that a job names these parts, which are stored. */
    void retain(List<String> digests) {
        digests.forEach(digest -> requireNonNull(stored.get(digest)).references++);
    }

    /** Adds the parts that only this job named to a write's deletions. */
    void release(List<String> digests, Set<String> deletes) {
        for (String digest : digests) {
            Part part = requireNonNull(stored.get(digest));
            if (--part.references == 0) {
                stored.remove(digest);
                footprint.removePart(part.size);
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
        stored.put(digest, new Part(size));
        footprint.addPart(size);
    }
}
