package org.reachline.explore.node;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.store.Checksum;
import org.reachline.platform.store.Folders;
import org.reachline.platform.store.ScratchFolder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder in which this process keeps the runs of its checks, and its locks on those. A lock on one byte of a shared
 * file keeps two processes out of the same run. Thread-safe.
 *
 * <p>A folder that cannot be written costs no verdict. A temporary one takes its place, so that states can still go to disk.
 * If there is none either, runs have no locks, and fail only if they need the disk.
 */
final class LocalRunLocks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LocalRunLocks.class);

    private final Path folder;
    private final @Nullable ScratchFolder temporary;
    private final @Nullable FileChannel locks;

    /** The right to one run's files. Without a lock, no other process can guess its name. */
    record Held(String run, @Nullable FileLock lock) {
        /** Does something with the files and then gives them up, unless the folder has been closed. */
        void release(Runnable first) {
            try (lock) {
                if (lock == null || lock.isValid()) {
                    first.run();
                }
            } catch (IOException e) {
                LOG.debug("cannot unlock run {}", run, e);
            }
        }
    }

    private LocalRunLocks(Path folder, @Nullable ScratchFolder temporary, @Nullable FileChannel locks) {
        this.folder = folder;
        this.temporary = temporary;
        this.locks = locks;
    }

    static LocalRunLocks open(Path wanted, Path temporaryFolders) {
        try {
            if (!Files.isWritable(Folders.createPrivate(wanted))) {
                throw new AccessDeniedException(wanted.toString());
            }
            return new LocalRunLocks(wanted, null, openLocks(wanted));
        } catch (IOException cause) {
            LOG.warn(
                    "Cannot write to {}, so this check cannot be resumed if it is ended: {}", wanted, cause.toString());
        }
        try {
            ScratchFolder standIn = ScratchFolder.create(temporaryFolders, "reachline-checkpoints-");
            return new LocalRunLocks(standIn.path(), standIn, openLocks(standIn.path()));
        } catch (IOException cause) {
            LOG.warn(
                    "Cannot write to {} either, so all states must fit in memory: {}",
                    temporaryFolders,
                    cause.toString());
            return new LocalRunLocks(wanted, null, null);
        }
    }

    private static FileChannel openLocks(Path folder) throws IOException {
        return FileChannel.open(folder.resolve("locks"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    Path folder() {
        return folder;
    }

    /** Takes the first free run from the task's own onwards, or a new one if the file system cannot lock. */
    Held holdRunOf(byte[] task) {
        try {
            for (long position = Integer.toUnsignedLong(Checksum.of(task)); locks != null; position++) {
                Optional<Held> held = tryToHold(locks, position);
                if (held.isPresent()) {
                    return held.orElseThrow();
                }
            }
        } catch (IOException e) {
            LOG.debug("cannot lock a run in {}", folder, e);
        }
        return new Held(UUID.randomUUID().toString(), null);
    }

    /** Takes a run that was once locked, unless it is in use. */
    Optional<Held> hold(String run) throws IOException {
        return locks != null && run.matches("0[0-9a-f]{15}")
                ? tryToHold(locks, HexFormat.fromHexDigitsToLong(run))
                : Optional.empty();
    }

    private static Optional<Held> tryToHold(FileChannel locks, long position) throws IOException {
        try {
            return Optional.ofNullable(locks.tryLock(position, 1, false))
                    .map(lock -> new Held(HexFormat.of().toHexDigits(position), lock));
        } catch (OverlappingFileLockException _) {
            return Optional.empty();
        }
    }

    /** Gives up all runs, and leaves their files as they are. */
    void unlockAll() throws IOException {
        if (locks != null) {
            locks.close();
        }
    }

    /** Nothing may write to the folder any more. */
    @Override
    public void close() throws IOException {
        unlockAll();
        if (temporary != null) {
            temporary.close();
        }
    }
}
