package org.reachline.states.symbolic;

import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.Prefetch;

/**
 * Remembers the results of operations on two interned sets, and may forget any. Whole keys are compared. One thread uses it
 * at a time.
 *
 * <p>A bucket has two rows, the later first, and a row is a key and its result. Neither is 0.
 */
final class PairMemo {
    static final long UNKNOWN = 0;

    private static final int BUCKET_CELLS = 4;
    private static final int FEWEST_CELLS = 1 << 7;
    private static final int MOST_CELLS = 1 << 27;

    private final MemoryAccount memory;
    private final Prefetch prefetch = new Prefetch();
    private final int[] buckets = new int[Prefetch.AT_ONCE];
    private long[] cells;
    private int additions;

    PairMemo(MemoryAccount memory) {
        this.memory = memory;
        cells = memory.newLongs(FEWEST_CELLS);
    }

    /** See {@link Prefetch}. */
    void prefetch(long[] keys, int count) {
        for (int index = 0; index < count; index++) {
            buckets[index] = bucketOf(keys[index]);
        }
        long read = 0;
        for (int index = 0; index < count; index++) {
            read += cells[buckets[index]] + cells[buckets[index] + BUCKET_CELLS - 1];
        }
        prefetch.use((int) read);
    }

    long get(long key) {
        int bucket = bucketOf(key);
        return cells[bucket] == key ? cells[bucket + 1] : cells[bucket + 2] == key ? cells[bucket + 3] : UNKNOWN;
    }

    void put(long key, long result) {
        int bucket = bucketOf(key);
        cells[bucket + 2] = cells[bucket];
        cells[bucket + 3] = cells[bucket + 1];
        cells[bucket] = key;
        cells[bucket + 1] = result;
        additions++;
    }

    /** Grows, to about some bytes, whenever it has taken half as many results as it has rows. */
    void adapt(long mostBytes) {
        if (additions > cells.length / BUCKET_CELLS) {
            long bytes = bytes();
            if (bytes < mostBytes && cells.length < MOST_CELLS && memory.roomBytes() > 8 * bytes) {
                grow();
            }
            additions = 0;
        }
    }

    long bytes() {
        return (long) cells.length * Long.BYTES;
    }

    void clear() {
        Arrays.fill(cells, 0);
    }

    /** Forgets everything, and gives up half of its room. */
    void shrink() {
        int length = Math.max(FEWEST_CELLS, cells.length / 2);
        memory.free(cells);
        cells = new long[0];
        cells = memory.newLongs(length);
    }

    private void grow() {
        long[] old = cells;
        cells = memory.newLongs(2L * old.length);
        for (int row = old.length - 2; row >= 0; row -= 2) {
            if (old[row] != 0) {
                put(old[row], old[row + 1]);
            }
        }
        memory.free(old);
    }

    private int bucketOf(long key) {
        long hash = key * 0x9E3779B97F4A7C15L;
        hash = (hash ^ hash >>> Integer.SIZE) * 0xBF58476D1CE4E5B9L;
        return (int) (((hash >>> Integer.SIZE) * cells.length) >>> Integer.SIZE) & -BUCKET_CELLS;
    }
}
