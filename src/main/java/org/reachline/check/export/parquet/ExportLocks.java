package org.reachline.check.export.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.states.numbered.IdRange;

/**
 * One process's locks on an export's folder. They lie on the bytes of an empty file, which stand for ids. One thread uses it.
 *
 * <ul>
 *   <li>A process holds its share of the ids throughout, and touches only the stretches that begin there.
 *   <li>Only the process whose turn it is changes anything outside {@code unfinished}, or takes a share.
 *   <li>Only a process that is alone deletes {@code unfinished}, and the file of locks with it.
 * </ul>
 *
 * <p>On a file system without locks, a process that writes all ids takes itself to be alone, and any other is refused.
 */
final class ExportLocks implements AutoCloseable {
    private static final long TURN = Long.MAX_VALUE - 1;

    /** A process whose share is empty shows that it is there by one byte past this, where no id lies. */
    private static final long PAST_ALL_IDS = 1L << 62;

    private static final int MOST_FAILURES = 5;
    private static final Duration POLL = Duration.ofMillis(20);

    private final FileChannel channel;

    /** Null if the file system has no locks. */
    private final @Nullable FileLock share;

    private ExportLocks(FileChannel channel, @Nullable FileLock share) {
        this.channel = channel;
        this.share = share;
    }

    /** Makes the file and its folders as needed. Returns nothing if another process has some of these ids. */
    static Optional<ExportLocks> take(Path file, IdRange ids, boolean allIds) throws IOException {
        for (int failures = 0; ; ) {
            Interruption.poll();
            Optional<Object> identity = identityOf(file);
            FileChannel channel;
            try {
                Files.createDirectories(requireNonNull(file.getParent()));
                channel = FileChannel.open(
                        file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
            } catch (NoSuchFileException | FileAlreadyExistsException failure) {
                // The process that has completed the export may just have deleted the file's folder.
                if (++failures == MOST_FAILURES) {
                    throw failure;
                }
                continue;
            }
            if (!canLock(channel)) {
                if (allIds) {
                    return Optional.of(new ExportLocks(channel, null));
                }
                channel.close();
                throw new IllegalArgumentException("cannot lock " + file
                        + ", which --part needs; write each part to a local disk, and copy them into one folder");
            }
            FileLock share = null;
            try (FileLock _ = awaitTurn(channel)) {
                // A lock on a file that has been deleted meanwhile would keep nobody out.
                if (identity.isPresent() && identity.equals(identityOf(file))) {
                    share = ids.size() == 0
                            ? tryLock(channel, ThreadLocalRandom.current().nextLong(PAST_ALL_IDS, TURN), 1)
                            : tryLock(channel, ids.first(), ids.size());
                    return Optional.ofNullable(share).map(held -> new ExportLocks(channel, held));
                }
            } finally {
                if (share == null) {
                    channel.close();
                }
            }
        }
    }

    @Nullable
    FileLock awaitTurn() throws IOException {
        return share == null ? null : awaitTurn(channel);
    }

    /** Gives up the share, in this process's turn. Returns whether no other process has one. */
    boolean leave() throws IOException {
        if (share == null) {
            return true;
        }
        share.release();
        try (FileLock all = tryLock(channel, 0, TURN)) {
            return all != null;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static boolean canLock(FileChannel channel) throws ClosedChannelException {
        try (FileLock _ = tryLock(channel, TURN, 1)) {
            return true;
        } catch (ClosedChannelException interrupted) {
            throw interrupted;
        } catch (IOException _) {
            return false;
        }
    }

    /** It polls, so that a time limit also ends the wait for a paused process. */
    private static FileLock awaitTurn(FileChannel channel) throws IOException {
        while (true) {
            FileLock turn = tryLock(channel, TURN, 1);
            if (turn != null) {
                return turn;
            }
            Interruption.poll();
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
    }

    private static @Nullable FileLock tryLock(FileChannel channel, long first, long size) throws IOException {
        try {
            return channel.tryLock(first, size, false);
        } catch (OverlappingFileLockException _) {
            return null;
        }
    }

    private static Optional<Object> identityOf(Path file) throws IOException {
        try {
            return Optional.of(Objects.requireNonNullElse(
                    Files.readAttributes(file, BasicFileAttributes.class).fileKey(), file));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }
}
