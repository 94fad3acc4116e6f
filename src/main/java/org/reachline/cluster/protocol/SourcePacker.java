package org.reachline.cluster.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.reachline.model.language.Sources;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Fingerprints;

/** Makes {@link PackedSources}, and digests and compresses a chunk only once however many revisions have it. Thread-safe. */
public final class SourcePacker {
    private static final int CACHED_BYTES = 32 << 20;

    private record Chunk(HashCode plainDigest, SourcePart part) {}

    /** By their bytes, one to a character. */
    private final Cache<String, Chunk> known = CacheBuilder.newBuilder()
            .maximumWeight(CACHED_BYTES)
            .<String, Chunk>weigher(
                    (text, chunk) -> text.length() + chunk.part().size())
            .build();

    /** Stored jobs are compared by the fingerprint, so any change to it needs a new version of their records. */
    public PackedSources pack(Sources sources) {
        List<SourcePart> parts = new ArrayList<>();
        Hasher fingerprint = Hashing.sha256().newHasher();
        for (Sources model = sources; model != null; model = model.against()) {
            List<byte[]> chunks = Chunks.of(Bytes.concat(model.files().values().toArray(byte[][]::new)));
            parts.add(SourcePart.of(Packed.ofValue(PackedSources.Contents.of(model, chunks.size()))));
            putOutline(fingerprint, model);
            for (byte[] bytes : chunks) {
                Chunk chunk = chunk(bytes);
                parts.add(chunk.part());
                fingerprint.putBytes(chunk.plainDigest().asBytes());
            }
        }
        return new PackedSources(fingerprint.hash().toString(), parts);
    }

    static Hasher putText(Hasher hasher, String text) {
        return hasher.putInt(text.length()).putUnencodedChars(text);
    }

    private Chunk chunk(byte[] bytes) {
        return known.asMap()
                .computeIfAbsent(
                        new String(bytes, ISO_8859_1),
                        _ -> new Chunk(Fingerprints.of(bytes), SourcePart.of(Packed.of(bytes))));
    }

    private static void putOutline(Hasher hasher, Sources sources) {
        putText(hasher, sources.main())
                .putInt(sources.files().size())
                .putInt(sources.links().size());
        sources.files().forEach((name, file) -> putText(hasher, name).putInt(file.length));
        sources.links().forEach((from, to) -> putText(putText(hasher, from), to));
        if (sources.questions() != null) {
            hasher.putBytes(Cbor.write(sources.questions()));
        }
    }
}
