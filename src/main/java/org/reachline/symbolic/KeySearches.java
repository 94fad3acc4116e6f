package org.reachline.symbolic;

import java.util.Arrays;
import org.reachline.clocks.Prefetch;

/**
 * A few searches in {@link KeyTable}s that wait for memory together. See {@link Prefetch}. The addresses are worked out
 * first, since the shorter the loop that reads, the more of its waits overlap. One thread uses it at a time.
 */
public final class KeySearches {
    /** Most searches end within so many cells. */
    private static final int REACH = 16;

    private final Prefetch prefetch = new Prefetch();
    private final int[][] cells = new int[Prefetch.AT_ONCE][];
    private final long[] hashes = new long[Prefetch.AT_ONCE];
    private final int[] slots = new int[Prefetch.AT_ONCE];
    private final int[] lasts = new int[Prefetch.AT_ONCE];

    /** Notes the search with an index. */
    public void set(int index, KeyTable table, long hash) {
        cells[index] = table.cells;
        hashes[index] = hash;
        slots[index] = table.home(hash);
        lasts[index] = Math.min(slots[index] + REACH, table.lastCell());
    }

    public void fetch(int count) {
        int read = 0;
        for (int index = 0; index < count; index++) {
            read += cells[index][slots[index]] + cells[index][lasts[index]];
        }
        prefetch.use(read);
    }

    /** Does as {@link KeyTable#find}. A search that is repeated goes on from where it ended, so no key may have been removed. */
    public int find(int index, KeyTable table, int[] keys, int at) {
        if (cells[index] != table.cells) {
            set(index, table, hashes[index]);
        }
        int slot = table.probe(cells[index], slots[index], keys, at);
        slots[index] = slot;
        return slot;
    }

    /** Lets go of the tables' arrays, which they may have given up. */
    public void end(int count) {
        Arrays.fill(cells, 0, count, null);
    }
}
