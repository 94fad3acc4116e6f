package org.reachline.check;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.reachline.task.Outcome;

/**
 * Stores outcomes in the background, many at once, so that their syncs overlap and no answer waits for a disk. Until an
 * outcome is stored, this process takes it from here. Thread-safe.
 */
final class Publisher implements AutoCloseable {
    private static final int THREADS = 8;
    private static final int MAX_QUEUED = 256;

    private final Map<TaskKey, Outcome> pending = new ConcurrentHashMap<>();
    private final ThreadPoolExecutor writers = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED),
            Thread.ofPlatform().daemon().name("publish-", 0).factory(),
            new ThreadPoolExecutor.CallerRunsPolicy());

    Publisher() {
        writers.allowCoreThreadTimeOut(true);
    }

    void publish(byte[] task, Outcome outcome, Runnable write) {
        TaskKey key = new TaskKey(task);
        pending.put(key, outcome);
        writers.execute(() -> {
            try {
                write.run();
            } finally {
                pending.remove(key);
            }
        });
    }

    Optional<Outcome> pending(byte[] task) {
        return Optional.ofNullable(pending.get(new TaskKey(task)));
    }

    @Override
    public void close() {
        writers.close();
    }
}
