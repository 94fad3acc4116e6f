package org.reachline.check.job;

import java.util.Comparator;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The threads that read models and take the steps of their jobs. The oldest job goes first, so that one that is nearly
 * done does not wait while newer ones are read. A job queues one step at a time, so the caller limits the queue by
 * limiting its jobs. Thread-safe.
 */
public final class DriverThreads implements AutoCloseable {
    private final ThreadPoolExecutor pool;
    private final AtomicLong jobs = new AtomicLong();

    private record Step(long job, Runnable action) implements Runnable {
        @Override
        public void run() {
            action.run();
        }
    }

    public DriverThreads(int threads) {
        pool = new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(1, Comparator.comparingLong(step -> ((Step) step).job())),
                Thread.ofPlatform().daemon().name("job-", 0).factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    /** Returns the executor of a job that is newer than all so far. */
    public Executor forNextJob() {
        long job = jobs.getAndIncrement();
        return action -> pool.execute(new Step(job, action));
    }

    /** Drops the steps that have not begun, and all later ones. */
    public void abandon() {
        pool.shutdownNow();
    }

    /** Waits for the steps so far, and drops later ones. */
    @Override
    public void close() {
        pool.close();
    }
}
