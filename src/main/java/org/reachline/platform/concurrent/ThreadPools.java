package org.reachline.platform.concurrent;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ThreadPoolExecutor;

/** Makes pools of at most a given number of daemon threads, which are numbered after a prefix and end when idle. */
public final class ThreadPools {

    private ThreadPools() {}

    /** Throws {@link java.util.concurrent.RejectedExecutionException} when its queue is full or it is closed. */
    public static ExecutorService refusing(String prefix, int threads, int maxQueued) {
        return create(prefix, threads, maxQueued, new ThreadPoolExecutor.AbortPolicy());
    }

    /** Runs a task on the caller's thread when its queue is full. */
    public static ExecutorService slowingCallers(String prefix, int threads, int maxQueued) {
        return create(prefix, threads, maxQueued, new ThreadPoolExecutor.CallerRunsPolicy());
    }

    /** Queues every task, so its callers must limit them, and drops those that come after it is closed. */
    public static ExecutorService queueing(String prefix, int threads) {
        return create(prefix, threads, Integer.MAX_VALUE, new ThreadPoolExecutor.DiscardPolicy());
    }

    private static ExecutorService create(String prefix, int threads, int maxQueued, RejectedExecutionHandler excess) {
        return new PatientPool(
                threads, maxQueued, Thread.ofPlatform().daemon().name(prefix, 0).factory(), excess);
    }
}
