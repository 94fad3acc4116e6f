package org.reachline.check.export.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.report.Json;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;

/**
 * The files of an export. Everything is written in the folder {@code unfinished}, and moved to its place once it is synced. No file has a
 * hidden name, and only those in their places end in {@code .parquet}. Thread-safe.
 */
public final class ExportFolder {
    static final String STATES = "states";
    static final String EDGES = "edges";
    static final String STEPS = "steps.parquet";
    static final String MANIFEST = "manifest.json";

    private static final String SUFFIX = ".parquet";
    private static final String RECEIPT_SUFFIX = ".json";
    private static final Pattern OWN_NAME = Pattern.compile("(\\d{13,18})\\.parquet");
    private static final int BUFFER_BYTES = 1 << 16;

    private final Path folder;
    private final Path unfinished;

    /** A file that is being written in {@code unfinished}. */
    final class Draft implements AutoCloseable {
        private final String path;
        private final FileChannel channel;
        private final HashingOutputStream hashing;
        final OutputStream stream;

        /** The path is the one that the file will have in the end. */
        Draft(String path) throws IOException {
            this.path = path;
            channel = FileChannel.open(
                    draftOf(path),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.TRUNCATE_EXISTING);
            hashing = new HashingOutputStream(Hashing.sha256(), Channels.newOutputStream(channel));
            stream = new BufferedOutputStream(hashing, BUFFER_BYTES);
        }

        FileEntry finish(long rows) throws IOException {
            stream.flush();
            channel.force(true);
            return new FileEntry(path, rows, channel.size(), hashing.hash().toString());
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }

    /** Throws {@link IllegalArgumentException} if an export would replace something that none has written. It changes nothing. */
    public ExportFolder(Path folder) throws IOException {
        this.folder = folder;
        unfinished = folder.resolve("unfinished");
        for (Path path : List.of(folder, unfinished, folder.resolve(STATES), folder.resolve(EDGES))) {
            checkArgument(Files.isDirectory(path) || !Files.exists(path), "%s is not a folder", path);
        }
        for (Path file : placedFiles()) {
            checkArgument(firstIdOf(file).isPresent(), "%s is no file of an export; choose another folder", file);
        }
        checkArgument(
                manifest().isPresent() || !Files.exists(folder.resolve(MANIFEST)),
                "%s is no file of an export; choose another folder",
                folder.resolve(MANIFEST));
        checkArgument(
                Files.exists(unfinished.resolve("lock"))
                        || Folders.list(unfinished).isEmpty(),
                "%s is no folder of an export; choose another folder",
                unfinished);
    }

    /** Returns the path of the file in {@link #STATES} or {@link #EDGES} whose stretch begins with an id. */
    static String pathOf(String kind, long firstId) {
        return kind + "/" + nameOf(firstId) + SUFFIX;
    }

    Path path() {
        return folder;
    }

    /** Makes the folders, and opens a file whose bytes stand for ids, so that a process can lock those that it writes. */
    FileChannel openLocks() throws IOException {
        Files.createDirectories(unfinished);
        return FileChannel.open(unfinished.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    Optional<ExportManifest> manifest() throws IOException {
        return read(folder.resolve(MANIFEST), ExportManifest.class);
    }

    /** Returns them by their ids. One that a killed writer has left half done is left out. */
    List<StretchReceipt> receipts() throws IOException {
        List<StretchReceipt> receipts = new ArrayList<>();
        for (Path file : Folders.list(unfinished)) {
            if (file.toString().endsWith(RECEIPT_SUFFIX)) {
                read(file, StretchReceipt.class).ifPresent(receipts::add);
            }
        }
        receipts.sort(Comparator.comparingLong(receipt -> receipt.ids().first()));
        return receipts;
    }

    void note(StretchReceipt receipt) throws IOException {
        Files.writeString(receiptOf(receipt.ids().first()), Json.write(receipt));
    }

    /** Deletes the receipt and the files, in their places or not, of the stretch that begins with an id. */
    void discard(long firstId) throws IOException {
        Files.deleteIfExists(receiptOf(firstId));
        for (String path : List.of(pathOf(STATES, firstId), pathOf(EDGES, firstId))) {
            Files.deleteIfExists(draftOf(path));
            Files.deleteIfExists(folder.resolve(path));
        }
    }

    /** Returns the first ids of the stretches that have a file in its place. */
    SortedSet<Long> placedIds() throws IOException {
        return placedFiles().stream()
                .flatMap(file -> firstIdOf(file).stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    boolean isPlaced(FileEntry entry) throws IOException {
        return entry.describes(folder.resolve(entry.path()));
    }

    /** Whether {@link #place} would leave that file in its place. */
    boolean isFinished(FileEntry entry) throws IOException {
        Path draft = draftOf(entry.path());
        return Files.exists(draft) ? entry.describes(draft) : isPlaced(entry);
    }

    /** Moves a finished draft to its place, unless it is there. */
    void place(String path) throws IOException {
        Path target = folder.resolve(path);
        Files.createDirectories(requireNonNull(target.getParent()));
        if (Files.exists(draftOf(path))) {
            Files.move(draftOf(path), target, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** Makes the folder stop looking complete. */
    void withdraw() throws IOException {
        if (Files.deleteIfExists(folder.resolve(MANIFEST))) {
            DurableFiles.sync(folder);
        }
        Files.deleteIfExists(folder.resolve(STEPS));
    }

    /** Publishes the manifest of files that are all in their places. */
    void complete(ExportManifest manifest) throws IOException {
        for (Path synced : List.of(folder.resolve(STATES), folder.resolve(EDGES), folder)) {
            DurableFiles.sync(synced);
        }
        try (Draft draft = new Draft(MANIFEST)) {
            draft.stream.write((Json.write(manifest) + "\n").getBytes(UTF_8));
            draft.finish(0);
        }
        place(MANIFEST);
        DurableFiles.sync(folder);
    }

    void deleteUnfinished() throws IOException {
        Folders.deleteIfExists(unfinished);
    }

    private List<Path> placedFiles() throws IOException {
        return Stream.concat(
                        Folders.list(folder.resolve(STATES)).stream(), Folders.list(folder.resolve(EDGES)).stream())
                .filter(file -> file.toString().endsWith(SUFFIX))
                .toList();
    }

    private Path draftOf(String path) {
        return unfinished.resolve(path.replace('/', '-') + DurableFiles.PARTIAL_SUFFIX);
    }

    private Path receiptOf(long firstId) {
        return unfinished.resolve(nameOf(firstId) + RECEIPT_SUFFIX);
    }

    private static String nameOf(long firstId) {
        return String.format(Locale.ROOT, "%013d", firstId);
    }

    private static Optional<Long> firstIdOf(Path file) {
        Matcher name = OWN_NAME.matcher(String.valueOf(file.getFileName()));
        return name.matches() ? Optional.of(Long.valueOf(name.group(1))) : Optional.empty();
    }

    private static <T> Optional<T> read(Path file, Class<T> type) throws IOException {
        try {
            return Optional.of(Json.read(Files.readAllBytes(file), type));
        } catch (NoSuchFileException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}
