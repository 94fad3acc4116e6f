package org.reachline.model.language;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Location;
import org.reachline.model.language.syntax.FileParser;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Statement;

/**
 * The imports of the texts that were lately found to parse. The revisions of a model share nearly all their files, so
 * that collecting each parses only what is new in it. Thread-safe.
 */
final class KnownImports {
    private static final long CACHED_BYTES = 16 << 20;
    private static final int BYTES_PER_IMPORT = 200;

    private final Cache<ByteBuffer, List<Name>> byText = CacheBuilder.newBuilder()
            .maximumWeight(CACHED_BYTES)
            .<ByteBuffer, List<Name>>weigher((text, paths) -> text.capacity() + BYTES_PER_IMPORT * (1 + paths.size()))
            .build();

    /** Returns a file's imports without their options, and none of its other statements. Throws what parsing it throws, if it may have any. */
    List<Statement> of(String file, byte[] text) {
        if (!new String(text, StandardCharsets.ISO_8859_1).contains("import")) {
            return List.of();
        }
        List<Name> paths = byText.getIfPresent(ByteBuffer.wrap(text));
        if (paths == null) {
            paths = FileParser.parse(file, text).stream()
                    .flatMap(statement ->
                            statement instanceof Statement.Import line ? Stream.of(line.path()) : Stream.empty())
                    .toList();
            byText.put(ByteBuffer.wrap(text), paths);
        }
        return paths.stream().map(path -> importIn(file, path)).toList();
    }

    private static Statement importIn(String file, Name path) {
        Location place = path.location();
        return new Statement.Import(new Name(path.text(), new Location(file, place.line(), place.column())), List.of());
    }
}
