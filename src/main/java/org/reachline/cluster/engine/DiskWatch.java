package org.reachline.cluster.engine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.reachline.concurrent.SchedulingThread;
import org.reachline.explore.Explorer;

/** Looks at a node's disk on a thread of its own, so that a slow disk cannot delay heartbeats. Thread-safe. */
final class DiskWatch implements AutoCloseable {
    private static final long PERIOD_MILLIS = 2_000;
    private static final int PROBE_BYTES = 4_096;

    private final Path folder;
    private final Explorer explorer;
    private final ScheduledExecutorService thread = new SchedulingThread("disk-watch");
    private volatile long freeBytes;
    private volatile Set<String> storedRuns = Set.of();

    DiskWatch(Path folder, Explorer explorer) {
        this.folder = folder;
        this.explorer = explorer;
        freeBytes = probe();
        var _ = thread.scheduleWithFixedDelay(this::look, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns 0 for a disk that cannot be written, whatever room it claims to have. */
    long freeBytes() {
        return freeBytes;
    }

    Set<String> storedRuns() {
        return storedRuns;
    }

    @Override
    public void close() {
        thread.close();
    }

    private void look() {
        freeBytes = probe();
        try {
            storedRuns = explorer.storedRuns();
        } catch (UncheckedIOException unreadable) {
            // The runs that were there still are, and a disk that cannot list them should get no more.
            freeBytes = 0;
        }
    }

    private long probe() {
        try {
            Files.delete(Files.write(folder.resolve("probe"), new byte[PROBE_BYTES]));
            return folder.toFile().getUsableSpace();
        } catch (IOException unwritable) {
            return 0;
        }
    }
}
