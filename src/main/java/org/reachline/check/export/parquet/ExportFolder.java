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
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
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

    private static final String UNFINISHED = "unfinished";
    private static final String SUFFIX = ".parquet";
    private static final String RECEIPT_SUFFIX = ".json";
    private static final Pattern ID = Pattern.compile("\\d{13,18}");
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
            return new FileEntry(
                    path, rows, channel.size(), hashing.hash().toString(), FileEntry.headOf(draftOf(path)));
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }

    /** Throws {@link IllegalArgumentException} if an export would replace something that none has written. It changes nothing. */
    public ExportFolder(Path folder) throws IOException {
        this.folder = folder;
        unfinished = folder.resolve(UNFINISHED);
        for (Path path : List.of(folder, unfinished, folder.resolve(STATES), folder.resolve(EDGES))) {
            checkArgument(Files.isDirectory(path) || !Files.exists(path), "%s is not a folder", path);
        }
        ExportOwnership.require(this);
    }

    /** Whether an export may need this path within its folder. */
    public static boolean mayWrite(Path path) {
        String first = path.getName(0).toString();
        return List.of(STATES, EDGES).contains(first)
                ? path.getNameCount() == 1 || path.getName(1).toString().endsWith(SUFFIX)
                : List.of(STEPS, MANIFEST, UNFINISHED).contains(first);
    }

    /** Returns the path of the file in {@link #STATES} or {@link #EDGES} whose stretch begins with an id. */
    static String pathOf(String kind, long firstId) {
        return kind + "/" + nameOf(firstId) + SUFFIX;
    }

    static String stepListOf(long firstId) {
        return "steps/" + nameOf(firstId) + ".list";
    }

    Path path() {
        return folder;
    }

    Path lockFile() {
        return unfinished.resolve("lock");
    }

    Optional<ExportManifest> manifest() throws IOException {
        try {
            return read(folder.resolve(MANIFEST)).map(bytes -> Json.read(bytes, ExportManifest.class));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** Returns them by their ids. One that is damaged, or that a killed writer has left half done, is left out. */
    List<StretchReceipt> receipts() throws IOException {
        List<StretchReceipt> receipts = new ArrayList<>();
        for (long firstId : idsOf(unfinishedFiles())) {
            read(receiptOf(firstId))
                    .flatMap(StretchReceipt::parse)
                    .filter(receipt -> receipt.ids().first() == firstId)
                    .ifPresent(receipts::add);
        }
        return receipts;
    }

    void note(StretchReceipt receipt) throws IOException {
        Files.write(receiptOf(receipt.ids().first()), receipt.toBytes());
    }

    /** Deletes the receipt and the files, in their places or not, of the stretch that begins with an id. */
    void discard(long firstId) throws IOException {
        for (Path file : filesOf(firstId).toList()) {
            Files.deleteIfExists(file);
        }
    }

    /** Returns the first ids of the stretches that have a file in its place. */
    SortedSet<Long> placedIds() throws IOException {
        return idsOf(placedFiles());
    }

    /** Returns the first ids of the stretches of which there is anything. */
    SortedSet<Long> allIds() throws IOException {
        SortedSet<Long> ids = idsOf(unfinishedFiles());
        ids.addAll(placedIds());
        return ids;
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

    /** The file of locks goes last, since another process may begin as soon as it is gone. */
    void emptyUnfinished() throws IOException {
        for (Path file : unfinishedFiles()) {
            if (!file.equals(lockFile())) {
                Files.deleteIfExists(file);
            }
        }
        Files.deleteIfExists(lockFile());
    }

    /** On NFS it is empty only once the file of locks is closed. */
    void deleteUnfinishedIfEmpty() throws IOException {
        try {
            if (!Files.isSymbolicLink(unfinished)) {
                Files.deleteIfExists(unfinished);
            }
        } catch (DirectoryNotEmptyException _) {
            // Another process has begun, or there are hidden files.
        }
    }

    /** Leaves out hidden files, such as those of a file manager or of NFS. */
    List<Path> unfinishedFiles() throws IOException {
        return Folders.list(unfinished).stream()
                .filter(file -> !String.valueOf(file.getFileName()).startsWith("."))
                .sorted()
                .toList();
    }

    List<Path> placedFiles() throws IOException {
        return Stream.concat(
                        Folders.list(folder.resolve(STATES)).stream(), Folders.list(folder.resolve(EDGES)).stream())
                .filter(file -> file.toString().endsWith(SUFFIX))
                .toList();
    }

    Path draftOf(String path) {
        return unfinished.resolve(path.replace('/', '-') + DurableFiles.PARTIAL_SUFFIX);
    }

    private Path receiptOf(long firstId) {
        return unfinished.resolve(nameOf(firstId) + RECEIPT_SUFFIX);
    }

    private static String nameOf(long firstId) {
        return String.format(Locale.ROOT, "%013d", firstId);
    }

    /** Returns the first id of the stretch that would have a file at this path. */
    Optional<Long> firstIdOf(Path file) {
        Matcher id = ID.matcher(String.valueOf(file.getFileName()));
        return id.find()
                ? Optional.of(Long.valueOf(id.group()))
                        .filter(first -> filesOf(first).anyMatch(file::equals))
                : Optional.empty();
    }

    /** Returns the paths of a stretch's tables, as drafts and in their places. */
    Stream<Path> tablesOf(long firstId) {
        return Stream.of(pathOf(STATES, firstId), pathOf(EDGES, firstId))
                .flatMap(path -> Stream.of(draftOf(path), folder.resolve(path)));
    }

    private SortedSet<Long> idsOf(List<Path> files) {
        return files.stream().flatMap(file -> firstIdOf(file).stream()).collect(Collectors.toCollection(TreeSet::new));
    }

    private Stream<Path> filesOf(long firstId) {
        return Stream.concat(Stream.of(receiptOf(firstId), draftOf(stepListOf(firstId))), tablesOf(firstId));
    }

    private static Optional<byte[]> read(Path file) throws IOException {
        try {
            return Optional.of(Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }
}
