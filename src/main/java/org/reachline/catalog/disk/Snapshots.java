package org.reachline.catalog.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;

/**
 * A folder that holds the latest snapshot of a table: an index, named after its position, and the {@link ValueFiles}
 * that it points into. A new snapshot writes the index and only those values that are in no file yet. For one thread at
 * a time.
 */
public record Snapshots(Path folder) {
    private static final Pattern INDEX_NAME = Pattern.compile("\\d{19}");

    /** Version 1 holds the values themselves, as {@link Changes}. */
    private static final int VERSION = 2;

    /** A table, and the snapshot that it was read from unless there was none. */
    public record Opened(Table table, Optional<TableSnapshot> snapshot) {}

    /** Returns an empty table that keeps its values in this folder. */
    public Table newTable(Position position, long changedAtMillis) {
        return new Table(valueFiles(), new TableIndex(position, changedAtMillis, new TreeMap<>()));
    }

    /** Stores a table of this folder, which must not change meanwhile, and then deletes everything else. */
    public TableSnapshot write(Table table) throws IOException {
        TableIndex index = table.compact();
        TableSnapshot snapshot = describe(index);
        ChecksummedFile.write(snapshot.index(), VERSION, index::writeTo);
        table.noteSnapshot();
        keepOnly(snapshot.files());
        return snapshot;
    }

    /** Reads the latest snapshot's index, and changes nothing. Throws {@link DamageException} if that is damaged. */
    public Table read() throws IOException {
        Optional<Path> latest = latestIndex();
        if (latest.isEmpty()) {
            return newTable(Position.NONE, 0);
        }
        return ChecksummedFile.read(latest.get(), VERSION, (version, body) -> {
            Table table =
                    new Table(valueFiles(), version == 1 ? TableIndex.readHeader(body) : TableIndex.readFrom(body));
            if (version == 1) {
                Changes.read(body, table::put);
            }
            return table;
        });
    }

    /**
     * Reads the latest snapshot for a run, checks all its files, and deletes everything else. Throws {@link
     * DamageException} if a file is damaged or missing.
     */
    public Opened open() throws IOException {
        Table table = read();
        if (table.position().equals(Position.NONE)) {
            keepOnly(List.of());
            return new Opened(table, Optional.empty());
        }
        table.verifyFiles();
        // Its writer may have died before its name was durable, and what it replaces is about to be deleted.
        DurableFiles.sync(folder);
        DurableFiles.sync(folder.resolve(".."));
        TableSnapshot snapshot = describe(table.index());
        keepOnly(snapshot.files());
        return new Opened(table, Optional.of(snapshot));
    }

    Optional<Path> latestIndex() throws IOException {
        return Folders.list(folder).stream()
                .filter(file ->
                        INDEX_NAME.matcher(file.getFileName().toString()).matches())
                .max(Comparator.naturalOrder());
    }

    private TableSnapshot describe(TableIndex index) {
        return new TableSnapshot(
                index.position(),
                folder.resolve(
                        String.format(Locale.ROOT, "%019d", index.position().index())),
                index.usedBytesByFile().keySet().stream()
                        .map(valueFiles()::path)
                        .toList());
    }

    private void keepOnly(List<Path> files) throws IOException {
        Set<Path> kept = Set.copyOf(files);
        for (Path file : Folders.list(folder)) {
            if (!kept.contains(file)) {
                Files.delete(file);
            }
        }
    }

    private ValueFiles valueFiles() {
        return new ValueFiles(folder);
    }
}
