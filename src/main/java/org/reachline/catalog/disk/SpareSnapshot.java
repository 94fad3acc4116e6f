package org.reachline.catalog.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second set of a snapshot's files, for a member that has no other to get them from. Neither set is written from a
 * file that fails its checksum. For one thread at a time.
 *
 * <p>After a crash it may be of the snapshot before. The log still reaches back to that, if it is purged only once
 * {@link #keep} has returned.
 */
public record SpareSnapshot(Path folder, Snapshots original) {
    private static final Logger LOG = LoggerFactory.getLogger(SpareSnapshot.class);

    /** Is more than the room that new jobs need, so that the spare gives way before they are refused. */
    private static final long LEAST_FREE_BYTES = 64 << 20;

    /**
     * Replaces each file of the original that is missing, damaged or unreadable. If that is of a later snapshot, and stays
     * damaged, the spare takes its place.
     *
     * @param damaged the folder that then takes the original's index
     */
    void mend(Path damaged) throws IOException {
        mendFiles();
        try {
            original.read().verifyFiles();
        } catch (DamageException e) {
            Optional<Path> own = new Snapshots(folder).latestIndex();
            Optional<Path> index = original.latestIndex();
            if (own.isEmpty() || index.isEmpty() || !isSound(own.get()) || !differs(index.get())) {
                throw e;
            }
            Path saved = Files.createDirectories(damaged).resolve(index.get().getFileName());
            Files.move(index.get(), saved, StandardCopyOption.ATOMIC_MOVE);
            mendFiles();
            LOG.warn("Starting from the spare of the snapshot before, and the log since: {}", e.getMessage());
        }
    }

    /**
     * Makes this the same as a snapshot, and tells whether there is room for that.
     *
     * @param suspects the files whose spare may differ though it exists
     */
    public boolean keep(List<Path> files, Collection<Path> suspects, long freeBytes) throws IOException {
        List<Path> wanted = new ArrayList<>();
        long wantedBytes = 0;
        // The index comes last, so that it never names a file that is not there yet.
        for (Path file : files.reversed()) {
            if (suspects.contains(file) ? differs(file) : !Folders.exists(spareOf(file))) {
                wanted.add(file);
                // A missing file counts as empty here, and as damage below.
                wantedBytes += file.toFile().length();
            }
        }
        if (freeBytes - wantedBytes < LEAST_FREE_BYTES) {
            discard(files);
            return false;
        }
        for (Path file : wanted) {
            TableSnapshot.verify(file);
        }
        for (Path file : wanted) {
            copy(file, spareOf(file));
        }
        Set<Path> kept = files.stream().map(this::spareOf).collect(Collectors.toSet());
        for (Path spare : Folders.list(folder)) {
            if (!kept.contains(spare)) {
                Files.delete(spare);
            }
        }
        return true;
    }

    /** Deletes the spare, unless one of the snapshot's files is damaged and may need it: then that damage is thrown. */
    public void discard(List<Path> files) throws IOException {
        if (Folders.exists(folder)) {
            for (Path file : files) {
                TableSnapshot.verify(file);
            }
            Folders.deleteIfExists(folder);
        }
    }

    /** Takes over the spares of some files from an earlier copy's folder. They are compared before they count. */
    void linkFrom(Path earlier, List<Path> files) throws IOException {
        for (Path file : files) {
            Path spare = earlier.resolve(file.getFileName());
            if (Folders.exists(spare)) {
                ValueFiles.link(spare, spareOf(file));
            }
        }
    }

    private void mendFiles() throws IOException {
        for (Path spare : Folders.list(folder)) {
            Path file = original.folder().resolve(spare.getFileName());
            if (!spare.toString().endsWith(DurableFiles.PARTIAL_SUFFIX) && !isSound(file) && isSound(spare)) {
                copy(spare, file);
                LOG.warn("Took {} from the spare snapshot, since it was missing, damaged or unreadable", file);
            }
        }
    }

    private boolean differs(Path file) {
        try {
            return Files.mismatch(file, spareOf(file)) >= 0;
        } catch (IOException missingOrUnreadable) {
            return true;
        }
    }

    private Path spareOf(Path file) {
        return folder.resolve(file.getFileName());
    }

    private static boolean isSound(Path file) throws IOException {
        try {
            TableSnapshot.verify(file);
            return true;
        } catch (DamageException | ReadFailure _) {
            return false;
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        DurableFiles.write(to, output -> Files.copy(from, output));
    }
}
