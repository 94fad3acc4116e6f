package org.reachline.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.protocol.Packed;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.store.ScratchFile;

/** Keeps texts until their turn comes: in the heap while they are few, and else in a temporary file. Thread-safe. */
final class Spool implements AutoCloseable {
    private final Semaphore room;
    private @Nullable ScratchFile file;

    /** Gives its text once, and then lets go of it. */
    interface Text {
        String take();
    }

    Spool() {
        this((int) Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32));
    }

    Spool(int heapCharacters) {
        room = new Semaphore(heapCharacters);
    }

    Text keep(String text) {
        int length = text.length();
        if (!room.tryAcquire(length)) {
            return OptionalWork.attempt("a temporary file for reports", () -> Optional.of(onDisk(text)))
                    .orElseGet(() -> inHeap(text, 0));
        }
        return inHeap(text, length);
    }

    @Override
    public synchronized void close() {
        if (file != null) {
            file.close();
        }
    }

    private Text inHeap(String text, int share) {
        AtomicReference<@Nullable String> kept = new AtomicReference<>(text);
        return () -> {
            room.release(share);
            return requireNonNull(kept.getAndSet(null));
        };
    }

    private Text onDisk(String text) {
        ScratchFile scratch = file();
        byte[] packed = Packed.of(text.getBytes(UTF_8)).bytes();
        int length = packed.length;
        long start = scratch.append(ByteBuffer.wrap(packed));
        return () -> new String(new Packed(scratch.read(start, length)).unpack(), UTF_8);
    }

    private synchronized ScratchFile file() {
        if (file == null) {
            file = new ScratchFile(Path.of(System.getProperty("java.io.tmpdir")));
        }
        return file;
    }
}
