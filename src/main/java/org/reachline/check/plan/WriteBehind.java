package org.reachline.check.plan;

import com.google.common.util.concurrent.Striped;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.store.Store;

/**
 * Writes to a store in the background, many values at once, so that their syncs overlap and no answer waits for a disk.
 * Nobody sees a value before it is durable: a reader in this process waits for the writes of its key. Thread-safe.
 */
final class WriteBehind implements AutoCloseable {
    private static final int THREADS = 8;
    private static final int MAX_QUEUED = 256;

    /** A write that takes longer costs its readers a miss. */
    private static final Duration READERS_PATIENCE = Duration.ofSeconds(5);

    private final Store store;
    private final Map<ByteBuffer, byte[]> pending = new ConcurrentHashMap<>();
    private final Map<ByteBuffer, CompletableFuture<Void>> underWay = new ConcurrentHashMap<>();
    private final Striped<Lock> writing = Striped.lock(MAX_QUEUED);
    private final ExecutorService writers = ThreadPools.slowingCallers("publish-", THREADS, MAX_QUEUED);

    WriteBehind(Store store) {
        this.store = store;
    }

    Optional<byte[]> get(byte[] key) {
        awaitWrites(key);
        return store.get(key);
    }

    Optional<byte[]> getLatest(byte[] key) {
        awaitWrites(key);
        return store.getLatest(key);
    }

    /** Whether a key has been put, which needs no wait. It is for notes that have no value. */
    boolean wasPut(byte[] key) {
        return pending.containsKey(ByteBuffer.wrap(key)) || store.get(key).isPresent();
    }

    /** Of two values for one key, the later is stored last. */
    void put(byte[] key, byte[] value) {
        ByteBuffer name = ByteBuffer.wrap(key);
        pending.put(name, value);
        write(name, () -> {
            byte[] latest = pending.get(name);
            try {
                if (latest != null) {
                    store.put(key, latest);
                }
            } finally {
                pending.remove(name, latest);
            }
        });
    }

    /** See {@link Store#update}. This process makes one update of a key at a time. */
    void update(byte[] key, Function<Optional<byte[]>, byte[]> change) {
        write(ByteBuffer.wrap(key), () -> OptionalWork.run("an update of the store", () -> store.update(key, change)));
    }

    private void write(ByteBuffer name, Runnable work) {
        CompletableFuture<Void> done = new CompletableFuture<Void>()
                .completeOnTimeout(null, READERS_PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        CompletableFuture<Void> all = underWay.merge(name, done, CompletableFuture::allOf);
        var _ = all.thenRun(() -> underWay.remove(name, all));
        execute(() -> {
            Lock lock = writing.get(name);
            lock.lock();
            try {
                work.run();
            } finally {
                lock.unlock();
                done.complete(null);
            }
        });
    }

    private void awaitWrites(byte[] key) {
        Optional.ofNullable(underWay.get(ByteBuffer.wrap(key))).ifPresent(CompletableFuture::join);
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
