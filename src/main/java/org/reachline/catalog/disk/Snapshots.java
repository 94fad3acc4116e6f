package org.reachline.catalog.disk;

import java.io.DataInputStream;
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
    public record Opened(Table table, Optional<Snapshot> snapshot) {}

    /** Returns an empty table that keeps its values in this folder. */
    public Table newTable() {
        return new Table(valueFiles());
    }

    /** Stores a table of this folder, which must not change meanwhile, and then deletes everything else. */
    public Snapshot write(Table table) throws IOException {
        TableIndex index = table.compact();
        Snapshot snapshot = describe(index);
        ChecksummedFile.write(snapshot.index(), VERSION, index::writeTo);
        table.noteSnapshot();
        keepOnly(snapshot.files());
        return snapshot;
    }

    /** Stores the contents of another folder's table, as of a position. */
    public void writeCopy(Table source, Position position) throws IOException {
        Table table = new Table(valueFiles(), new TableIndex(position, source.changedAtMillis(), new TreeMap<>()));
        for (String key : source.sizes("").keySet()) {
            table.put(key, source.get(key).orElseThrow());
            table.spill();
        }
        write(table);
    }

    /**
     * Reads the latest snapshot, checks all its files, and deletes everything else. One of version 1 is rewritten, and
     * stays whole until that is done. Throws {@link DamageException} if a file is damaged or missing.
     */
    public Opened open() throws IOException {
        Optional<Path> latest = latestIndex();
        if (latest.isEmpty()) {
            keepOnly(List.of());
            return new Opened(newTable(), Optional.empty());
        }
        return ChecksummedFile.read(
                latest.get(),
                VERSION,
                (version, body) -> version == 1 ? upgrade(latest.get(), body) : open(TableIndex.readFrom(body)));
    }

    /** Returns the position of the latest snapshot, and changes nothing. */
    public Position position() throws IOException {
        Optional<Path> latest = latestIndex();
        return latest.isEmpty()
                ? Position.NONE
                : ChecksummedFile.read(
                        latest.get(),
                        VERSION,
                        (_, body) -> TableIndex.readHeader(body).position());
    }

    Optional<Path> latestIndex() throws IOException {
        return Folders.list(folder).stream()
                .filter(file ->
                        INDEX_NAME.matcher(file.getFileName().toString()).matches())
                .max(Comparator.naturalOrder());
    }

    private Opened open(TableIndex index) throws IOException {
        Snapshot snapshot = describe(index);
        for (Path file : snapshot.valueFiles()) {
            Snapshot.verify(file);
        }
        // Its writer may have died before its name was durable, and what it replaces is about to be deleted.
        DurableFiles.sync(folder);
        DurableFiles.sync(folder.resolve(".."));
        keepOnly(snapshot.files());
        return new Opened(new Table(valueFiles(), index), Optional.of(snapshot));
    }

    private Opened upgrade(Path file, DataInputStream body) throws IOException {
        keepOnly(List.of(file));
        Table table = new Table(valueFiles(), TableIndex.readHeader(body));
        Changes.read(body, (key, value) -> {
            table.put(key, value);
            table.spill();
        });
        return new Opened(table, Optional.of(write(table)));
    }

    private Snapshot describe(TableIndex index) {
        return new Snapshot(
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
