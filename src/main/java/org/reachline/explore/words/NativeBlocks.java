package org.reachline.explore.words;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.util.Arrays;
import org.reachline.platform.memory.MemoryPool;

/**
 * Blocks of memory off the heap, where the Java collector never copies them. Small ones are cut from pages, and once freed wait for the
 * next of their size. A long may be read at any byte of a block. The thread that made it uses and closes it.
 */
final class NativeBlocks implements AutoCloseable {
    private static final int LEAST_BYTES = 32;
    private static final int LARGEST_IN_PAGE = 1 << 20;
    private static final long FIRST_PAGE_BYTES = 1 << 14;
    private static final long MOST_PAGE_BYTES = 1 << 24;

    private final MemoryPool pool;

    /** Pages and large blocks, by their addresses. */
    private final Long2ObjectOpenHashMap<Arena> arenas = new Long2ObjectOpenHashMap<>();

    /** For each size, the free blocks. A list through the blocks themselves would miss the processor's cache at each. */
    private final LongArrayList[] free = new LongArrayList[indexOf(LARGEST_IN_PAGE) + 1];

    private long next;
    private long pageEnd;
    private long heldBytes;

    NativeBlocks(MemoryPool pool) {
        this.pool = pool;
        Arrays.setAll(free, _ -> new LongArrayList());
    }

    /** Returns the size of the block that so many bytes get: two or three times a power of two. */
    static long sizeFor(long bytes) {
        int shift = Long.SIZE - 2 - Long.numberOfLeadingZeros(Math.max(LEAST_BYTES, bytes) - 1);
        return (((Math.max(LEAST_BYTES, bytes) - 1) >>> shift) + 1) << shift;
    }

    long heldBytes() {
        return heldBytes;
    }

    /** Returns the address of a block with any contents. */
    long allocate(long bytes) {
        long size = sizeFor(bytes);
        if (size > LARGEST_IN_PAGE) {
            return reserve(size);
        }
        LongArrayList freed = free[indexOf(size)];
        if (!freed.isEmpty()) {
            return freed.popLong();
        }
        if (size > pageEnd - next) {
            long pageBytes = Math.max(size, nextPageBytes());
            next = reserve(pageBytes);
            pageEnd = next + pageBytes;
        }
        next += size;
        return next - size;
    }

    void free(long block, long bytes) {
        long size = sizeFor(bytes);
        if (size > LARGEST_IN_PAGE) {
            arenas.remove(block).close();
            pool.releaseOffHeap(size);
            heldBytes -= size;
        } else {
            free[indexOf(size)].add(block);
        }
    }

    @Override
    public void close() {
        arenas.values().forEach(Arena::close);
        arenas.clear();
        pool.releaseOffHeap(heldBytes);
        heldBytes = 0;
    }

    /** Only pages of many megabytes lie mostly in the processor's huge pages, so they grow quickly where the pool is large. */
    private long nextPageBytes() {
        long quickly = Math.min(4 * heldBytes, pool.limitBytes() / 256);
        return Math.clamp(Math.max(heldBytes / 8, quickly), FIRST_PAGE_BYTES, MOST_PAGE_BYTES);
    }

    private static int indexOf(long size) {
        return 2 * (Long.SIZE - Long.numberOfLeadingZeros(size)) + Long.bitCount(size);
    }

    private long reserve(long bytes) {
        pool.reserveOffHeap(bytes);
        heldBytes += bytes;
        Arena arena = Arena.ofConfined();
        long address = arena.allocate(bytes + Long.BYTES, Long.SIZE).address();
        arenas.put(address, arena);
        return address;
    }
}
