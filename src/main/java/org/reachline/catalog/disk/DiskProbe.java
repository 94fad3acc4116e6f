package org.reachline.catalog.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.store.Folders;

/** Tries a durable write in a folder, and leaves nothing there. A disk that hangs holds one thread. Thread-safe. */
public final class DiskProbe {
    private final Path folder;
    private CompletableFuture<Long> last = CompletableFuture.completedFuture(0L);

    public DiskProbe(Path folder) {
        this.folder = folder;
    }

    /** Starts a write unless one is under way, and tells in the end how many bytes are free, or 0 if it failed. */
    public synchronized CompletableFuture<Long> start() {
        if (last.isDone()) {
            last = CompletableFuture.supplyAsync(this::write, work -> ThreadStarter.start("catalog-probe", work));
        }
        return last.copy();
    }

    private long write() {
        try (FileChannel file =
                FileChannel.open(nearestFolder().resolve("catalog-probe"), CREATE, WRITE, DELETE_ON_CLOSE)) {
            file.write(ByteBuffer.allocate(1));
            file.force(true);
            // A file system that tells no size tells 0 bytes free.
            return Math.max(1, nearestFolder().toFile().getUsableSpace());
        } catch (IOException _) {
            return 0;
        }
    }

    /** A node that has never been a member has no folder for the catalog yet. */
    private Path nearestFolder() throws IOException {
        Path nearest = folder;
        while (!Folders.exists(nearest)) {
            nearest = requireNonNull(nearest.getParent());
        }
        return nearest;
    }
}
