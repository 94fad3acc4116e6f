package org.reachline.catalog.disk;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.reachline.catalog.protocol.Position;

/** A folder that holds the latest snapshot of a table. One thread at a time may write it. */
public record Snapshots(Path folder) {
    private static final Pattern NAME = Pattern.compile("\\d{19}");

    /** Returns the file of the snapshot at a position. */
    public Path file(Position position) {
        return folder.resolve(String.format(Locale.ROOT, "%019d", position.index()));
    }

    /** Stores a table that no longer changes, and then deletes everything else. */
    public void write(Table table) throws IOException {
        Path file = file(table.position());
        ChecksummedFile.write(file, table::writeTo);
        for (Path other : MoreFiles.listFiles(folder)) {
            if (!other.equals(file)) {
                Files.delete(other);
            }
        }
    }

    /** Reads the latest snapshot, or returns an empty table if there is none. */
    public Table read() throws IOException {
        List<Path> files = Files.isDirectory(folder) ? MoreFiles.listFiles(folder) : List.of();
        Optional<Path> latest = files.stream()
                .filter(file -> NAME.matcher(file.getFileName().toString()).matches())
                .max(Comparator.naturalOrder());
        return latest.isPresent() ? ChecksummedFile.read(latest.get(), Table::readFrom) : new Table();
    }

    /** Throws {@link DamageException} if the snapshot at a position has changed on disk. */
    public void verify(Position position) throws IOException {
        ChecksummedFile.verify(file(position));
    }
}
