package org.reachline.task;

import java.util.concurrent.atomic.AtomicLong;

/** The bytes that the engines of one process may hold between them. Thread-safe. */
public final class MemoryPool {
    private static final int PARTS_PER_RESERVE = 8;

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

    /** Whether taking this many bytes would leave too little for what cannot go to disk. */
    public boolean isShortOf(long bytes) {
        return usedBytes.get() + bytes > limitBytes - limitBytes / PARTS_PER_RESERVE;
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
