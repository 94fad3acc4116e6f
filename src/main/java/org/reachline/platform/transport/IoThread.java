package org.reachline.platform.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import org.reachline.platform.concurrent.ThreadFailures;

/**
 * A Netty event loop whose failures go to {@link ThreadFailures}. Netty would only log them, and leave the process
 * running without the loop, or without the task that failed.
 */
final class IoThread extends SingleThreadIoEventLoop {
    /** By default a busy sender keeps the I/O thread from reading for a whole second. */
    private static final int TASK_TURN_MILLIS = 10;

    IoThread(String name) {
        super(
                null,
                new DefaultThreadFactory(name, true),
                NioIoHandler.newFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_TURN_MILLIS);
    }

    @Override
    protected void run() {
        ThreadFailures.reporting(super::run).run();
    }
}
