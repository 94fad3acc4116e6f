package org.reachline.language;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All the files of one model, as stored on disk: what a client sends to a cluster. Names are only labels, and reading
 * a model from here never touches a disk. The arrays are never changed.
 *
 * @param files by name; an import means the name that {@link ImportPaths#resolve} gives
 * @param links the imports that mean another name instead, as symbolic links cause; keyed by {@link ImportPaths#join}
 */
public record Sources(String main, Map<String, byte[]> files, Map<String, String> links) {
    public Sources(String main, Map<String, byte[]> files, @Nullable Map<String, String> links) {
        this.main = requireNonNull(main, "main");
        this.files = ImmutableSortedMap.copyOf(files);
        this.links = ImmutableSortedMap.copyOf(links == null ? Map.<String, String>of() : links);
    }

    public Sources(String main, Map<String, byte[]> files) {
        this(main, files, Map.of());
    }

    /** Reads a file and all that it imports. Throws {@link ModelException} if one cannot be found or read. */
    public static Sources collect(Path main) {
        return new SourceCollector().collect(main);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Sources that
                && main.equals(that.main)
                && links.equals(that.links)
                && contents().equals(that.contents());
    }

    @Override
    public int hashCode() {
        return Objects.hash(main, links, contents());
    }

    private Map<String, ByteBuffer> contents() {
        return Maps.transformValues(files, ByteBuffer::wrap);
    }
}
