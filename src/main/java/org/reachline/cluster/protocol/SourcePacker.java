package org.reachline.cluster.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.reachline.language.Sources;

/** Makes {@link PackedSources}, and compresses a chunk only once however many revisions have it. Thread-safe. */
public final class SourcePacker {
    private static final int CACHED_BYTES = 32 << 20;

    /** By the chunk's bytes, one to a character. */
    private final Cache<String, SourcePart> parts = CacheBuilder.newBuilder()
            .maximumWeight(CACHED_BYTES)
            .<String, SourcePart>weigher((chunk, part) -> chunk.length() + part.size())
            .build();

    public PackedSources pack(Sources sources) {
        List<SourcePart> packed = new ArrayList<>();
        StringBuilder fingerprint = new StringBuilder();
        for (Sources model = sources; model != null; model = model.against()) {
            List<byte[]> chunks = Chunks.of(Bytes.concat(model.files().values().toArray(byte[][]::new)));
            packed.add(SourcePart.of(Packed.ofValue(PackedSources.Contents.of(model, chunks.size()))));
            chunks.forEach(chunk -> packed.add(compress(chunk)));
            fingerprint.append(fingerprint(model));
        }
        return new PackedSources(fingerprint.toString(), packed);
    }

    static Hasher putText(Hasher hasher, String text) {
        return hasher.putInt(text.length()).putUnencodedChars(text);
    }

    private SourcePart compress(byte[] chunk) {
        return parts.asMap().computeIfAbsent(new String(chunk, ISO_8859_1), _ -> SourcePart.of(Packed.of(chunk)));
    }

    /** Stored jobs are compared by this, so it never changes. */
    private static String fingerprint(Sources sources) {
        Hasher hasher = putText(Hashing.sha256().newHasher(), sources.main())
                .putInt(sources.files().size());
        sources.files()
                .forEach((name, file) ->
                        putText(hasher, name).putInt(file.length).putBytes(file));
        sources.links().forEach((from, to) -> putText(putText(hasher, from), to));
        return hasher.hash().toString();
    }
}
