package org.reachline.explore.node;

import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.platform.failure.NoVerdictException;

/**
 * A worker's spilled states, in its run's folder. They leave room on the disk for the catalog and the store.
 *
 * @param cleared completes once those of earlier attempts are deleted
 */
record FolderSpillFiles(RunFolders folders, String run, String prefix, CompletableFuture<?> cleared)
        implements SpillFiles {
    private static final long SPARED_BYTES = 256 << 20;

    @Override
    public void write(long number, byte[] content) {
        cleared.join();
        try {
            folders.write(run, prefix + number, content);
        } catch (UncheckedIOException e) {
            throw failure("written", e);
        }
        if (folders.folderOf(run).toFile().getUsableSpace() < SPARED_BYTES) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.DISK_FULL, "out of memory, and the disk is nearly full too");
        }
    }

    @Override
    public byte[] read(long number) {
        try {
            return folders.read(run, prefix + number)
                    .orElseThrow(() -> new InterruptedAttemptException(
                            "a file of states in " + folders.folderOf(run) + " is damaged or lost", true));
        } catch (UncheckedIOException e) {
            throw failure("read", e);
        }
    }

    /** Another attempt may find the disk well again, or be on another node. */
    private InterruptedAttemptException failure(String verb, UncheckedIOException cause) {
        return new InterruptedAttemptException(
                "a file of states in " + folders.folderOf(run) + " cannot be " + verb + ": " + cause.getCause(), true);
    }

    @Override
    public void delete(long number) {
        try {
            folders.delete(run, prefix + number);
        } catch (UncheckedIOException _) {
            // It goes with its run's folder.
        }
    }
}
