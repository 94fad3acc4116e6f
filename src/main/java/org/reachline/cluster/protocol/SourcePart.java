package org.reachline.cluster.protocol;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.reachline.platform.store.Fingerprints;

/**
 * A compressed piece of a model's files, named by the digest of those compressed bytes.
 *
 * @param content is null where the sender expects the catalog to hold it
 */
public record SourcePart(String digest, @Nullable Packed content) {
    public SourcePart {
        requireNonNull(digest, "digest");
    }

    public static SourcePart of(Packed content) {
        return new SourcePart(Fingerprints.of(content.bytes()).toString(), content);
    }

    /** Returns the bytes that it carries. */
    public int size() {
        return content == null ? 0 : content.size();
    }

    boolean matchesDigest() {
        return content == null || of(content).digest.equals(digest);
    }
}
