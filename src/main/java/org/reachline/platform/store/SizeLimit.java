package org.reachline.platform.store;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Keeps a store's folder under a size, by deleting the files used longest ago. Thread-safe.
 *
 * <p>Every process that writes to the folder first appends a byte for each block to one ledger. Whichever finds that
 * the ledger has grown by a share of the limit sweeps, so that short-lived processes need not scan the folder.
 */
final class SizeLimit {
    private static final int BLOCK_BYTES = 4096;
    private static final int SWEEPS_PER_TURNOVER = 8;

    /** No living writer holds an unpublished file for this long. */
    private static final Duration LEFTOVER_AGE = Duration.ofMinutes(10);

    private static final Pattern FINGERPRINT = Pattern.compile("[0-9a-f]{64}");

    private static final Comparator<FileUse> NEWEST_FIRST =
            Comparator.comparing(FileUse::used).reversed();

    private final Path folder;
    private final Path ledger;
    private final long limitBlocks;

    /** The last use of the newest value that this process has evicted. */
    private volatile Instant evictedUpTo = Instant.MIN;

    record FileUse(Path path, long blocks, Instant used) {
        boolean isPartial() {
            return path.toString().endsWith(DurableFiles.PARTIAL_SUFFIX);
        }
    }

    SizeLimit(Path folder, long limitBytes) {
        this.folder = folder;
        ledger = folder.resolve("ledger");
        limitBlocks = limitBytes / BLOCK_BYTES;
    }

    /** Makes room for a file. Returns false if it is too large to be kept. */
    synchronized boolean admit(int bytes) throws IOException {
        int blocks = Math.ceilDiv(bytes, BLOCK_BYTES);
        if (blocks > limitBlocks / 2) {
            return false;
        }
        Folders.createPrivate(folder);
        Files.write(ledger, new byte[blocks], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        long headroom = limitBlocks / SWEEPS_PER_TURNOVER;
        if (Files.size(ledger) > headroom) {
            Files.write(ledger, new byte[0]);
            sweep(limitBlocks - headroom - blocks);
        }
        return true;
    }

    /** Whether a value that was last used then is newer than all that have had to go. */
    boolean wouldKeep(Instant used) {
        return used.isAfter(lastEvictedUse());
    }

    /** A date from before the clock was set back says nothing of today's values. */
    private Instant lastEvictedUse() {
        Instant last = evictedUpTo;
        return last.isAfter(Instant.now()) ? Instant.MIN : last;
    }

    private void sweep(long keptBlocks) throws IOException {
        List<FileUse> files = withoutFutureDates(list(), keptBlocks / 2);
        files.sort(NEWEST_FIRST);
        Instant leftoverBefore = Instant.now().minus(LEFTOVER_AGE);
        long blocks = 0;
        for (FileUse file : files) {
            boolean leftover = file.isPartial() && file.used().isBefore(leftoverBefore);
            blocks += leftover ? 0 : file.blocks();
            if (leftover || blocks > keptBlocks) {
                Files.deleteIfExists(file.path());
                evictedUpTo = leftover ? evictedUpTo : Comparators.max(lastEvictedUse(), file.used());
            }
        }
    }

    /**
     * Dates anew the files that a fast clock has dated, which would otherwise outlast all new ones. Their true age is not known, so they
     * go behind the newest others, up to some blocks.
     */
    private List<FileUse> withoutFutureDates(List<FileUse> listed, long blocksAhead) throws IOException {
        // A file server dates new files by its own clock, as it has just done with the ledger.
        Instant now =
                Comparators.max(Instant.now(), Files.getLastModifiedTime(ledger).toInstant());
        List<FileUse> files = new ArrayList<>(listed);
        files.removeIf(file -> file.used().isAfter(now));
        files.sort(NEWEST_FIRST);
        Instant behind = now;
        long blocks = 0;
        for (FileUse file : files) {
            if (blocks > blocksAhead) {
                break;
            }
            blocks += file.blocks();
            behind = file.used().minusSeconds(1);
        }
        for (FileUse file : listed) {
            if (file.used().isAfter(now)) {
                Instant used = file.isPartial() ? now : behind;
                setLastUse(file.path(), used);
                files.add(new FileUse(file.path(), file.blocks(), used));
            }
        }
        return files;
    }

    static void setLastUse(Path file, Instant time) {
        try {
            Files.setLastModifiedTime(file, FileTime.from(time));
        } catch (IOException evictedOrReadOnly) {
            // That changes only the order of eviction.
        }
    }

    List<FileUse> list() throws IOException {
        List<FileUse> files = new ArrayList<>();
        String ownFiles = "*{" + FolderStore.ENTRY_SUFFIX + "," + DurableFiles.PARTIAL_SUFFIX + "}";
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(folder, ownFiles)) {
            for (Path path : paths) {
                describe(path).ifPresent(files::add);
            }
        }
        return files;
    }

    private static Optional<FileUse> describe(Path path) throws IOException {
        try {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            if (!attributes.isRegularFile() || !isOwn(path)) {
                return Optional.empty();
            }
            long blocks = Math.ceilDiv(attributes.size(), BLOCK_BYTES);
            return Optional.of(
                    new FileUse(path, blocks, attributes.lastModifiedTime().toInstant()));
        } catch (NoSuchFileException renamedOrSweptMeanwhile) {
            return Optional.empty();
        }
    }

    /** The folder may hold files of the user's, such as a download that ends in the same suffix. */
    private static boolean isOwn(Path file) throws IOException {
        if (FINGERPRINT.matcher(String.valueOf(file.getFileName())).lookingAt()) {
            return true;
        }
        try (InputStream content = Files.newInputStream(file)) {
            return EntryFormat.mayBeginWith(content.readNBytes(Integer.BYTES));
        }
    }
}
