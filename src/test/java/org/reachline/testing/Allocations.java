package org.reachline.testing;

import java.lang.management.ManagementFactory;

/** Measures work and room in a way that reads no clock. */
public final class Allocations {
    private Allocations() {}

    /** Returns the bytes of heap that some work allocates on this thread. */
    public static long of(Runnable work) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long beforeBytes = threads.getCurrentThreadAllocatedBytes();
        work.run();
        return threads.getCurrentThreadAllocatedBytes() - beforeBytes;
    }
}
