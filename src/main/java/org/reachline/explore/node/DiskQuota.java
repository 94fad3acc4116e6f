package org.reachline.explore.node;

import java.io.File;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.reachline.platform.failure.NoVerdictException;

/**
 * Keeps each run's files to half of the room that it could have on a node's disk, so that an endless search leaves room
 * for others. Thread-safe. Between two looks at the disk, a run may use up only what the last one left it.
 */
final class DiskQuota {
    /** Others fill the disk too, so a look is good for this much at most. */
    private static final long MOST_BYTES_PER_LOOK = 256 << 20;

    private final LongSupplier freeBytes;
    private final Map<Path, Long> allowedBytes = new HashMap<>();

    DiskQuota(LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
    }

    /** Throws {@link NoVerdictException} unless a run's folder may take so many more bytes. */
    synchronized void take(Path folder, long bytes) {
        long allowed = allowedBytes.getOrDefault(folder, 0L);
        if (allowed < bytes) {
            long held = bytesIn(folder);
            long room = (freeBytes.getAsLong() - held) / 2;
            // A disk that others have filled says so itself.
            if (room < bytes && held > MOST_BYTES_PER_LOOK) {
                throw new NoVerdictException(
                        NoVerdictException.Reason.DISK_FULL, "its files would take over half of a disk's room");
            }
            allowed = Math.min(room, MOST_BYTES_PER_LOOK);
        }
        allowedBytes.put(folder, allowed - bytes);
    }

    synchronized void forget(Path folder) {
        allowedBytes.remove(folder);
    }

    private static long bytesIn(Path folder) {
        File[] files = folder.toFile().listFiles();
        return files == null ? 0 : Stream.of(files).mapToLong(File::length).sum();
    }
}
