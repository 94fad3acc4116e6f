package org.reachline.check.plan;

import com.google.common.util.concurrent.Striped;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.Lock;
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
    private final Striped<Lock> writing = Striped.lock(MAX_QUEUED);
    private final ExecutorService writers = ThreadPools.slowingCallers("publish-", THREADS, MAX_QUEUED);

    WriteBehind(Store store) {
        this.store = store;
    }

    Optional<byte[]> get(byte[] key) {
        return Optional.ofNullable(pending.get(ByteBuffer.wrap(key))).or(() -> store.get(key));
    }

    Optional<byte[]> getLatest(byte[] key) {
        return Optional.ofNullable(pending.get(ByteBuffer.wrap(key))).or(() -> store.getLatest(key));
    }

    /** Of two values for one key, the later is stored last. */
    void put(byte[] key, byte[] value) {
        ByteBuffer name = ByteBuffer.wrap(key);
        pending.put(name, value);
        execute(() -> {
            Lock lock = writing.get(name);
            lock.lock();
            byte[] latest = pending.get(name);
            try {
                if (latest != null) {
                    store.put(key, latest);
                }
            } finally {
                pending.remove(name, latest);
                lock.unlock();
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
