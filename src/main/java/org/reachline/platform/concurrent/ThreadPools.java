package org.reachline.platform.concurrent;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Makes pools of daemon threads, which are numbered after a prefix, start {@linkplain ThreadStarter patiently}, and end when idle. */
public final class ThreadPools {

    /** Takes the place of the JDK's common pool, which does not wait for a thread. */
    public static final Executor SHARED = growing("shared-", 0);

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
    public static PatientPool queueing(String prefix, int threads) {
        return create(prefix, threads, Integer.MAX_VALUE, new ThreadPoolExecutor.DiscardPolicy());
    }

    /** Has threads with stacks of this size, and keeps them until it is closed. It queues every task until then, and refuses later ones. */
    public static ExecutorService withStacks(String prefix, int threads, long stackBytes) {
        PatientPool pool = new PatientPool(
                threads, Integer.MAX_VALUE, factory(prefix, stackBytes), new ThreadPoolExecutor.AbortPolicy());
        pool.allowCoreThreadTimeOut(false);
        return pool;
    }

    /** Gives every task a thread, so its callers must limit them. A stack of size 0 has the usual size. */
    public static Executor growing(String prefix, long stackBytes) {
        Executor pool = Executors.newCachedThreadPool(factory(prefix, stackBytes));
        return task -> ThreadStarter.patiently(() -> pool.execute(task));
    }

    /** Gives tasks to {@link #SHARED} after a pause. */
    public static Executor delaying(Duration pause) {
        return CompletableFuture.delayedExecutor(pause.toNanos(), TimeUnit.NANOSECONDS, SHARED);
    }

    private static ThreadFactory factory(String prefix, long stackBytes) {
        return Thread.ofPlatform()
                .daemon()
                .name(prefix, 0)
                .stackSize(stackBytes)
                .factory();
    }

    private static PatientPool create(String prefix, int threads, int maxQueued, RejectedExecutionHandler excess) {
        return new PatientPool(threads, maxQueued, factory(prefix, 0), excess);
    }
}
