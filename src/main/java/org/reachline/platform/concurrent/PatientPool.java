package org.reachline.platform.concurrent;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** A pool whose threads end when idle. While the process is at its limit on threads, a task waits, and its caller goes on. */
public final class PatientPool extends ThreadPoolExecutor {
    private static final long IDLE_SECONDS = 60;

    PatientPool(int threads, int maxQueued, ThreadFactory factory, RejectedExecutionHandler excess) {
        super(threads, threads, IDLE_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>(maxQueued), factory, excess);
        allowCoreThreadTimeOut(true);
    }

    @Override
    public void execute(Runnable task) {
        // The failure does not tell whether the task was queued before it.
        AtomicBoolean taken = new AtomicBoolean();
        Runnable once = () -> {
            if (!taken.getAndSet(true)) {
                task.run();
            }
        };
        try {
            super.execute(once);
        } catch (OutOfMemoryError noThread) {
            if (taken.get()) {
                // It ran on the caller's thread, so the failure is its own.
                throw noThread;
            }
            if (!getQueue().offer(once)) {
                getRejectedExecutionHandler().rejectedExecution(once, this);
            }
            ThreadStarter.patiently(this::prestartCoreThread);
        }
    }

    /** One thread calls it at a time. */
    public void resize(int threads) {
        setMaximumPoolSize(Math.max(threads, getCorePoolSize()));
        try {
            setCorePoolSize(threads);
        } catch (OutOfMemoryError _) {
            ThreadStarter.patiently(this::prestartAllCoreThreads);
        }
        setMaximumPoolSize(threads);
    }
}
