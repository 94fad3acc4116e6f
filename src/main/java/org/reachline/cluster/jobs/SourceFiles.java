package org.reachline.cluster.jobs;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.protocol.Packed;

/** The files of all jobs, each stored once under its digest for as long as a job names it. One thread uses it. */
final class SourceFiles {
    private static final String PREFIX = "file/";

    private final Catalog.Lead lead;
    private final Multiset<String> references = HashMultiset.create();
    private final Map<String, Integer> sizes = new HashMap<>();
    private long bytes;

    SourceFiles(Catalog.Lead lead) {
        this.lead = lead;
        lead.scan(PREFIX).forEach((key, value) -> count(key.substring(PREFIX.length()), value));
    }

    static String digest(Packed file) {
        return Hashing.sha256().hashBytes(file.bytes()).toString();
    }

    /** Adds a file to a write, unless it is stored or an earlier write brings it. */
    void store(String digest, Packed file, Map<String, byte[]> puts) {
        if (!sizes.containsKey(digest)) {
            byte[] value = Records.write(file);
            count(digest, value);
            puts.put(PREFIX + digest, value);
        }
    }

    void retain(JobRecord job) {
        references.addAll(job.files().values());
    }

    /** Adds the files that only this job named to a write's deletions. */
    void release(JobRecord job, Set<String> deletes) {
        for (String digest : job.files().values()) {
            if (references.remove(digest, 1) == 1) {
                bytes -= requireNonNull(sizes.remove(digest));
                deletes.add(PREFIX + digest);
            }
        }
    }

    Packed read(String digest) {
        return Records.read(lead.get(PREFIX + digest).orElseThrow(), Packed.class);
    }

    long bytes() {
        return bytes;
    }

    private void count(String digest, byte[] value) {
        sizes.put(digest, value.length);
        bytes += value.length;
    }
}
