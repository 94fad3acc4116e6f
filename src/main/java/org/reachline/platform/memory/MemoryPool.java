package org.reachline.platform.memory;

import com.google.common.math.LongMath;
import java.util.function.BooleanSupplier;
import org.reachline.platform.failure.NoVerdictException;

/**
 * The bytes that the engines of one process may hold between them, on the heap and off it. Thread-safe.
 *
 * <p>The pool of a process gives two more guarantees. What it grants on the heap leaves room there for the rest of the
 * program. And the heap with its garbage, plus what is off it, stays within the larger of the heap's own limit and the
 * pool's limit with that room. A heap that the user keeps from shrinking so far, as one of fixed size, does not count
 * against what is off it, as long as the machine has room for both.
 */
public final class MemoryPool {
    /** For models, messages and the catalog's index. A small heap spares a quarter. */
    private static final long SPARE_HEAP_BYTES = 256 << 20;

    /** The spare heap and the young part. */
    private static final long OVERHEAD_BYTES = 384 << 20;

    /** A pool that has this share of the heap's room is bounded by the heap, which would soon grow again if it shrank. */
    private static final double SNUG_SHARE = 0.9;

    /** What the heap and the tables beside it may take of the machine. */
    private static final double MACHINE_SHARE = 0.9;

    private final long limitBytes;
    private final Heap heap;
    private final long heapLimitBytes;
    /** It is raised only once it is reached, since asking the JVM for its options would slow every start. */
    private long processLimitBytes;

    private volatile long usedBytes;
    private long offHeapBytes;
    private long releasedSinceShrinkingBytes;
    private volatile BooleanSupplier reclaimer = () -> false;

    /** Makes a pool that knows no limit but its own. */
    public MemoryPool(long limitBytes) {
        this(limitBytes, Heap.BOUNDLESS);
    }

    MemoryPool(long limitBytes, Heap heap) {
        this.limitBytes = limitBytes;
        this.heap = heap;
        heapLimitBytes = roomIn(heap.largestBytes(), heap.oldBytes());
        processLimitBytes = Math.max(heap.oldBytes(), LongMath.saturatedAdd(limitBytes, OVERHEAD_BYTES));
    }

    public static MemoryPool ofProcess(long limitBytes) {
        return new MemoryPool(limitBytes, new JavaHeap());
    }

    /** Returns how much of a heap a pool may grant. */
    public static long roomIn(long heapBytes) {
        return roomIn(heapBytes, Heap.oldPartOf(heapBytes));
    }

    private static long roomIn(long heapBytes, long oldBytes) {
        return oldBytes - Math.min(SPARE_HEAP_BYTES, heapBytes / 4);
    }

    /** Names what frees memory that is only held in case it is wanted again, and tells whether it had any. It is called while the pool {@link #isTight}. */
    public void reclaimFrom(BooleanSupplier holder) {
        reclaimer = holder;
    }

    /** Whether so many bytes more would fill half of it. Tables grow by what is left, so they must not find less than that because of idle memory. */
    public boolean isTight(long moreBytes) {
        return usedBytes + moreBytes > surelyGrantedBytes() / 2;
    }

    private void reclaimFor(long bytes) {
        boolean freed = true;
        while (freed && isTight(bytes)) {
            freed = reclaimer.getAsBoolean();
        }
    }

    /** Takes bytes for use on the heap, or throws {@link NoVerdictException} and takes none. */
    public void reserve(long bytes) {
        reclaimFor(bytes);
        takeOnHeap(bytes);
    }

    private synchronized void takeOnHeap(long bytes) {
        requireWithin(limitBytes, usedBytes + bytes, "the limit of %d MiB is reached");
        requireWithin(heapLimitBytes, usedBytes - offHeapBytes + bytes, "the Java heap has room for only %d MiB");
        if (offHeapBytes > 0) {
            makeRoomInProcess(bytes);
        } else if (limitBytes < SNUG_SHARE * heapLimitBytes
                && releasedSinceShrinkingBytes > Math.max(SPARE_HEAP_BYTES, limitBytes / 2)
                && heap.takenBytes() - OVERHEAD_BYTES > limitBytes) {
            // A heap with far more room than the pool would rather grow than collect the tables that were dropped.
            shrinkHeap();
        } else if (usedBytes == 0) {
            heap.tidy();
        }
        usedBytes += bytes;
    }

    public synchronized void release(long bytes) {
        releasedSinceShrinkingBytes += bytes;
        usedBytes -= bytes;
    }

    /** Takes bytes for use off the heap, or throws {@link NoVerdictException} and takes none. */
    public void reserveOffHeap(long bytes) {
        reclaimFor(bytes);
        takeOffHeap(bytes);
    }

    private synchronized void takeOffHeap(long bytes) {
        requireWithin(limitBytes, usedBytes + bytes, "the limit of %d MiB is reached");
        makeRoomInProcess(bytes);
        usedBytes += bytes;
        offHeapBytes += bytes;
    }

    public synchronized void releaseOffHeap(long bytes) {
        usedBytes -= bytes;
        offHeapBytes -= bytes;
    }

    public long usedBytes() {
        return usedBytes;
    }

    public long limitBytes() {
        return limitBytes;
    }

    /** Returns the most that can be granted in any form. */
    public long surelyGrantedBytes() {
        return Math.min(limitBytes, heapLimitBytes);
    }

    private void makeRoomInProcess(long bytes) {
        if (heap.takenBytes() + offHeapBytes + bytes > processLimitBytes) {
            processLimitBytes = Math.max(processLimitBytes, limitBesideLeastHeap());
        }
        if (heap.takenBytes() + offHeapBytes + bytes > processLimitBytes) {
            shrinkHeap();
            requireWithin(
                    processLimitBytes, heap.takenBytes() + offHeapBytes + bytes, "the process's %d MiB are in use");
        }
    }

    /** However full the machine is, it leaves enough off the heap for a search that keeps its states on disk. */
    private long limitBesideLeastHeap() {
        long leastBytes = heap.leastBytes();
        long roomBytes = Math.max(OVERHEAD_BYTES, (long) (MACHINE_SHARE * heap.machineBytes()) - leastBytes);
        return leastBytes + Math.min(limitBytes, roomBytes);
    }

    private void shrinkHeap() {
        heap.shrink();
        releasedSinceShrinkingBytes = 0;
    }

    private static void requireWithin(long limit, long bytes, String cause) {
        if (bytes > limit) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory: " + cause.formatted(limit >> 20));
        }
    }
}
