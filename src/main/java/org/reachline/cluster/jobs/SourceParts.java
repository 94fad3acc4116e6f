package org.reachline.cluster.jobs;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.protocol.Packed;
import org.reachline.store.Fingerprints;

/** The parts of all jobs' sources, each stored once under its digest for as long as a job names it. For one thread. */
final class SourceParts {
    private static final String PREFIX = "file/";

    private final Catalog.Lead lead;
    private final Footprint footprint;
    private final Multiset<String> references = HashMultiset.create();

    SourceParts(Catalog.Lead lead, Footprint footprint) {
        this.lead = lead;
        this.footprint = footprint;
        lead.sizes(PREFIX).values().forEach(footprint::addPart);
    }

    /** Adds those parts to a write that no job names yet, and returns the digests of all. */
    List<String> store(List<Packed> parts, Map<String, byte[]> puts) {
        List<String> digests = new ArrayList<>();
        for (Packed part : parts) {
            String digest = Fingerprints.of(part.bytes()).toString();
            digests.add(digest);
            if (references.add(digest, 1) == 0) {
                byte[] value = Records.write(part);
                footprint.addPart(value.length);
                puts.put(PREFIX + digest, value);
            }
        }
        return digests;
    }

    /** Notes the parts of a job that an earlier lead stored. */
    void retain(List<String> digests) {
        references.addAll(digests);
    }

    /** Adds the parts that only this job named to a write's deletions. */
    void release(List<String> digests, Set<String> deletes) {
        for (String digest : digests) {
            if (references.remove(digest, 1) == 1) {
                lead.sizes(PREFIX + digest).values().forEach(footprint::removePart);
                deletes.add(PREFIX + digest);
            }
        }
    }

    Packed read(String digest) {
        return Records.read(Records.get(lead, PREFIX + digest), Packed.class);
    }
}
