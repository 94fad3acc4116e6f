package org.reachline.check.export.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells the files of exports from those of others. A name alone proves nothing: a table must have an export's footer, or else be listed by
 * the manifest or a receipt and look like what damage leaves of it.
 */
final class ExportOwnership {
    private static final int HEAD_BYTES = 64;
    private static final ByteSource MAGIC = ByteSource.wrap("PAR1".getBytes(US_ASCII));

    private ExportOwnership() {}

    /** Throws {@link IllegalArgumentException} if an export would replace or delete something that none has written. */
    static void require(ExportFolder folder) throws IOException {
        Path manifest = folder.path().resolve(ExportFolder.MANIFEST);
        require(manifest, _ -> folder.manifest().isPresent() || Files.size(manifest) == 0);
        requireUnfinished(folder);
        SetMultimap<Path, Long> listedSizes = HashMultimap.create();
        Stream.concat(
                        folder.manifest().stream().flatMap(whole -> whole.files().stream()),
                        folder.receipts().stream().flatMap(receipt -> receipt.files().stream()))
                .forEach(file -> listedSizes.put(folder.path().resolve(file.path()), file.bytes()));
        Set<Path> listed = new HashSet<>(listedSizes.keySet());
        List<Path> tables = new ArrayList<>(folder.placedFiles());
        Path steps = folder.path().resolve(ExportFolder.STEPS);
        // Whoever places a stretch also writes the steps.
        if (tables.stream().anyMatch(listed::contains)) {
            listed.add(steps);
        }
        tables.add(steps);
        for (Path table : tables) {
            require(
                    table,
                    file -> (file.equals(steps) || folder.firstIdOf(file).isPresent())
                            && ((listedSizes.containsEntry(file, Files.size(file)) && hasLostItsFooter(file))
                                    || (listed.contains(file) && hasLostItsEnd(file))
                                    || Files.size(file) == 0
                                    || ExportFooter.of(file).isPresent()));
        }
    }

    /** Whether it begins as a Parquet file does, or with the zeros of a lost write, and no program could read its footer. */
    private static boolean hasLostItsFooter(Path file) throws IOException {
        ByteSource content = MoreFiles.asByteSource(file);
        return (content.slice(0, MAGIC.size()).contentEquals(MAGIC)
                        || content.slice(0, HEAD_BYTES).contentEquals(ByteSource.wrap(new byte[HEAD_BYTES])))
                && !ExportFooter.isAnyIn(file);
    }

    /** Whether it begins as a Parquet file does, but does not end so. */
    private static boolean hasLostItsEnd(Path file) throws IOException {
        ByteSource content = MoreFiles.asByteSource(file);
        long size = content.size();
        return content.slice(0, MAGIC.size()).contentEquals(MAGIC.slice(0, size))
                && !content.slice(Math.max(MAGIC.size(), size - MAGIC.size()), MAGIC.size())
                        .contentEquals(MAGIC);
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
                    "%s is no file of an export; choose another folder",
                    file);
        } catch (NoSuchFileException _) {
            // There is nothing to lose, or another part has just moved it.
        }
    }
}
