package org.reachline.check.plan;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.store.Store;

/**
 * Writes to a store in the background, many values at once, so that their syncs overlap and no answer waits for a disk.
 * Until a value is stored, this process alone reads it from here. Thread-safe.
 */
final class WriteBehind implements AutoCloseable {
    private static final int THREADS = 8;
    private static final int MAX_QUEUED = 256;

    private final Store store;
    private final Map<ByteBuffer, byte[]> pending = new ConcurrentHashMap<>();
    private final ExecutorService writers = ThreadPools.slowingCallers("publish-", THREADS, MAX_QUEUED);

    WriteBehind(Store store) {
        this.store = store;
    }

    Optional<byte[]> get(byte[] key) {
        return Optional.ofNullable(pending.get(ByteBuffer.wrap(key))).or(() -> store.get(key));
    }

    void put(byte[] key, byte[] value) {
        pending.put(ByteBuffer.wrap(key), value);
        execute(() -> {
            try {
                store.put(key, value);
            } finally {
                pending.remove(ByteBuffer.wrap(key), value);
            }
        });
    }

    /** Runs work on a writer's thread. */
    void execute(Runnable work) {
        writers.execute(work);
    }

    /** Waits until the values so far are stored. */
    @Override
    public void close() {
        writers.close();
    }
}
