package org.reachline.catalog.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.Position;

/** The files that hold a table as of one position. */
public record TableSnapshot(Position position, Path index, List<Path> valueFiles) {
    /** Throws {@link DamageException} if one of a snapshot's files is missing or has changed. */
    public static void verify(Path file) throws IOException {
        ChecksummedFile.verify(file);
    }

    /** Lists the index first. */
    public List<Path> files() {
        return Stream.concat(Stream.of(index), valueFiles.stream()).toList();
    }
}
