package org.reachline.task;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that the engines of one process may hold between them. Thread-safe. */
public final class MemoryPool {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public MemoryPool(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Takes bytes from the pool, or throws {@link NoVerdictException} and takes none. */
    public void reserve(long bytes) {
        if (usedBytes.addAndGet(bytes) > limitBytes) {
            release(bytes);
            throw new NoVerdictException(
                    NoVerdictException.Reason.OUT_OF_MEMORY,
                    "out of memory: the limit of " + (limitBytes >> 20) + " MiB is reached");
        }
    }

    public void release(long bytes) {
        usedBytes.addAndGet(-bytes);
    }

    public long usedBytes() {
        return usedBytes.get();
    }

    public long limitBytes() {
        return limitBytes;
    }
}
