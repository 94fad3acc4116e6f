package org.reachline.platform.concurrent;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * One daemon thread for delayed and periodic tasks. The JDK's executor hides a task's failure in a future that nobody
 * reads, and silently ends a periodic task. This one passes it to {@link ThreadFailures}.
 */
public final class SchedulingThread extends ScheduledThreadPoolExecutor {
    /** Waits until its thread runs. Until then, giving it a task would try to start one, and fail in a lack of threads. */
    public SchedulingThread(String name) {
        this(Thread.ofPlatform().daemon().name(name).factory());
    }

    SchedulingThread(ThreadFactory factory) {
        super(1, factory);
        ThreadStarter.await(this::prestartCoreThread);
    }

    @Override
    protected void afterExecute(Runnable task, @Nullable Throwable thrown) {
        if (task instanceof Future<?> future && future.state() == Future.State.FAILED && !isShutdown()) {
            ThreadFailures.report(future.exceptionNow());
        }
    }
}
