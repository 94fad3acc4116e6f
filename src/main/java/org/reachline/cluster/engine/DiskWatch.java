package org.reachline.cluster.engine;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.reachline.cluster.protocol.Vitals;
import org.reachline.platform.concurrent.SchedulingThread;
import org.reachline.platform.store.DurableFiles;

/** Looks at a node's disk on a thread of its own, so that a slow disk cannot delay heartbeats. Thread-safe. */
final class DiskWatch implements AutoCloseable {
    static final String CHECKPOINTS = "checkpoints";

    private static final long PERIOD_MILLIS = 2_000;
    private static final int PROBE_BYTES = 4_096;

    /** A reading of this age is void. */
    private static final Duration STALE = Duration.ofSeconds(10);

    private static final Duration HUNG = Duration.ofSeconds(30);

    private final Path folder;
    private final Supplier<Set<String>> listRuns;
    private final Ticker ticker;
    private final ScheduledExecutorService thread = new SchedulingThread("disk-watch");
    private volatile long freeBytes;

    /** When the look that is under way began. */
    private volatile OptionalLong lookingSinceNanos = OptionalLong.empty();

    private volatile Set<String> storedRuns = Set.of();

    DiskWatch(Path folder, Supplier<Set<String>> listRuns, Ticker ticker) {
        this.folder = folder;
        this.listRuns = listRuns;
        this.ticker = ticker;
        freeBytes = probe();
        var _ = thread.scheduleWithFixedDelay(this::look, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns 0 for a disk that cannot be written, {@link Vitals#DISK_IS_LATE} if it does not answer, and {@link Vitals#DISK_HANGS} if its silence lasts. */
    long freeBytes() {
        long nowNanos = ticker.read();
        long silentNanos = nowNanos - lookingSinceNanos.orElse(nowNanos);
        if (silentNanos >= HUNG.toNanos()) {
            return Vitals.DISK_HANGS;
        }
        return silentNanos >= STALE.toNanos() ? Vitals.DISK_IS_LATE : freeBytes;
    }

    Set<String> storedRuns() {
        return storedRuns;
    }

    @Override
    public void close() {
        thread.close();
    }

    private void look() {
        lookingSinceNanos = OptionalLong.of(ticker.read());
        freeBytes = probe();
        try {
            storedRuns = listRuns.get();
        } catch (UncheckedIOException unreadable) {
            // The runs that were there still are, and a disk that cannot list them should get no more.
            freeBytes = 0;
        }
        lookingSinceNanos = OptionalLong.empty();
    }

    /** Does what a checkpoint does, and where. A write alone reaches only the page cache. */
    private long probe() {
        try {
            Path probed = Files.exists(folder.resolve(CHECKPOINTS)) ? folder.resolve(CHECKPOINTS) : folder;
            Path file = Files.write(probed.resolve("probe"), new byte[PROBE_BYTES]);
            DurableFiles.sync(file);
            Files.delete(file);
            return probed.toFile().getUsableSpace();
        } catch (IOException unwritable) {
            return 0;
        }
    }
}
