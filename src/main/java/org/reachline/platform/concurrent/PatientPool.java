package org.reachline.platform.concurrent;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** A pool whose threads end when idle. While the process is at its limit on threads, a task waits, and its caller goes on. */
final class PatientPool extends ThreadPoolExecutor {
    private static final long IDLE_SECONDS = 60;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    /** Has a pool once for each thread that it could not start. */
    private static final BlockingQueue<PatientPool> LACKING = new LinkedBlockingQueue<>();

    static {
        Thread.ofPlatform().daemon().name("thread-starter").start(PatientPool::startLackingThreads);
    }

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
            LACKING.add(this);
        }
    }

    private static void startLackingThreads() {
        while (true) {
            PatientPool pool = Uninterruptibles.takeUninterruptibly(LACKING);
            while (!pool.getsThread()) {
                Uninterruptibles.sleepUninterruptibly(RETRY_PAUSE);
            }
        }
    }

    private boolean getsThread() {
        try {
            var _ = prestartCoreThread();
            return true;
        } catch (OutOfMemoryError _) {
            return false;
        }
    }
}
