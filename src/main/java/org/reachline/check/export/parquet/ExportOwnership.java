package org.reachline.check.export.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Tells the files of exports from those of others. A name alone proves nothing: a table must have an export's footer, or else be listed by
 * the manifest or a receipt and still begin as it was written.
 */
final class ExportOwnership {
    private static final int HEAD_BYTES = 64;

    private ExportOwnership() {}

    /** Throws {@link IllegalArgumentException} if an export would replace or delete something that none has written. */
    static void require(ExportFolder folder) throws IOException {
        Path manifest = folder.path().resolve(ExportFolder.MANIFEST);
        require(manifest, _ -> folder.manifest().isPresent() || Files.size(manifest) == 0);
        requireUnfinished(folder);
        ListMultimap<Path, FileEntry> listed = ArrayListMultimap.create();
        Stream.concat(
                        folder.manifest().stream().flatMap(whole -> whole.files().stream()),
                        folder.receipts().stream().flatMap(receipt -> receipt.files().stream()))
                .forEach(entry -> listed.put(folder.path().resolve(entry.path()), entry));
        List<Path> tables = new ArrayList<>(folder.placedFiles());
        Path steps = folder.path().resolve(ExportFolder.STEPS);
        tables.add(steps);
        for (Path table : tables) {
            require(
                    table,
                    file -> (file.equals(steps) || folder.firstIdOf(file).isPresent())
                            && (Files.size(file) == 0
                                    || ExportFooter.of(file).isPresent()
                                    || isLeftOf(listed.get(file), file)));
        }
    }

    /** Whether a file is what damage has left of one of these tables. A lost write leaves zeros. */
    private static boolean isLeftOf(List<FileEntry> tables, Path file) throws IOException {
        for (FileEntry table : tables) {
            if (table.beginsLike(file) || (table.bytes() == Files.size(file) && holdsOnlyZeros(file))) {
                return !ExportFooter.isAnyIn(file);
            }
        }
        return false;
    }

    private static boolean holdsOnlyZeros(Path file) throws IOException {
        try (InputStream content = new FastBufferedInputStream(Files.newInputStream(file))) {
            int next = 0;
            while (next == 0) {
                next = content.read();
            }
            return next < 0;
        }
    }

    private static void requireUnfinished(ExportFolder folder) throws IOException {
        List<Path> files = folder.unfinishedFiles();
        checkArgument(
                files.isEmpty() || files.contains(folder.lockFile()),
                "%s is no folder of an export; choose another folder",
                folder.lockFile().getParent());
        for (Path file : files) {
            require(file, _ -> isUnfinishedWork(folder, file));
        }
    }

    private static boolean isUnfinishedWork(ExportFolder folder, Path file) throws IOException {
        if (file.equals(folder.lockFile())) {
            // To read it would give up this process's locks.
            return Files.size(file) == 0;
        }
        Optional<Long> firstId = folder.firstIdOf(file);
        if (firstId.isEmpty()) {
            return Stream.of(ExportFolder.STEPS, ExportFolder.MANIFEST)
                    .map(folder::draftOf)
                    .anyMatch(file::equals);
        }
        if (folder.tablesOf(firstId.orElseThrow()).anyMatch(Files::exists)) {
            return true;
        }
        try (InputStream content = Files.newInputStream(file)) {
            return StretchReceipt.begins(content.readNBytes(HEAD_BYTES));
        }
    }

    private interface Proof {
        boolean holdsFor(Path file) throws IOException;
    }

    private static void require(Path file, Proof proof) throws IOException {
        try {
            checkArgument(
                    Files.readAttributes(file, BasicFileAttributes.class).isRegularFile() && proof.holdsFor(file),
                    "%s is no file of an export; move it away, or choose another folder",
                    file);
        } catch (NoSuchFileException _) {
            // There is nothing to lose, or another part has just moved it.
        }
    }
}
