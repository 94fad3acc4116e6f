package org.reachline.check.plan;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;

/**
 * Measures the processor time of the thread that makes it, so that a busy machine or a slow store does not count against
 * a composition. It goes by wall time at first, because loading the processor clock takes longer than a small task.
 */
final class WorkClock {
    private static final long WALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final long threadId = Thread.currentThread().threadId();
    private final long startNanos = System.nanoTime();
    private long lastNanos = startNanos;
    private long workedNanos;
    private boolean processorTime;

    /** Returns the time worked so far. Any thread may call it. */
    synchronized long millis() {
        workedNanos += lap();
        return TimeUnit.NANOSECONDS.toMillis(workedNanos);
    }

    private long lap() {
        long now = processorTime ? processorNanos() : System.nanoTime();
        long lap = Math.max(0, now - lastNanos);
        lastNanos = now;
        if (!processorTime && now - startNanos > WALL_NANOS) {
            processorTime = true;
            lastNanos = processorNanos();
            return Math.min(lap, WALL_NANOS);
        }
        return lap;
    }

    private long processorNanos() {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId);
    }
}
