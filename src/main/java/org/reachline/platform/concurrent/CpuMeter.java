package org.reachline.platform.concurrent;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Adds up the processor time of some pieces of work, on whichever threads they run. Work inside other work counts once. Thread-safe. */
public final class CpuMeter {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** For each thread that is at metered work, by its id: what its clock showed when that began. */
    private final Map<Long, Long> beganNanos = new HashMap<>();

    private long endedNanos;

    public <T> T call(Supplier<T> work) {
        long thread = Thread.currentThread().threadId();
        boolean outermost = begin(thread);
        try {
            return work.get();
        } finally {
            if (outermost) {
                end(thread);
            }
        }
    }

    /** Returns an executor whose tasks are metered. */
    public Executor metering(Executor executor) {
        return task -> executor.execute(() -> {
            var _ = call(() -> {
                task.run();
                return true;
            });
        });
    }

    /** Includes the work that is under way. */
    public synchronized long millis() {
        long nanos = endedNanos;
        for (Map.Entry<Long, Long> began : beganNanos.entrySet()) {
            nanos += THREADS.getThreadCpuTime(began.getKey()) - began.getValue();
        }
        return TimeUnit.NANOSECONDS.toMillis(nanos);
    }

    private synchronized boolean begin(long thread) {
        return beganNanos.putIfAbsent(thread, THREADS.getThreadCpuTime(thread)) == null;
    }

    private synchronized void end(long thread) {
        endedNanos += THREADS.getThreadCpuTime(thread) - requireNonNull(beganNanos.remove(thread));
    }
}
