package org.reachline.platform.concurrent;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * One daemon thread for delayed and periodic tasks. The JDK's executor hides a task's failure in a future that nobody
 * reads, and silently ends a periodic task. This one passes it to {@link ThreadFailures}.
 */
public final class SchedulingThread extends ScheduledThreadPoolExecutor {
    public SchedulingThread(String name) {
        super(1, Thread.ofPlatform().daemon().name(name).factory());
        // Its owner is made as the process starts, whereas its first task may come in a lack of threads.
        ThreadStarter.patiently(this::prestartCoreThread);
    }

    @Override
    protected void afterExecute(Runnable task, @Nullable Throwable thrown) {
        if (task instanceof Future<?> future && future.state() == Future.State.FAILED && !isShutdown()) {
            ThreadFailures.report(future.exceptionNow());
        }
    }
}
