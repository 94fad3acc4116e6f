package org.reachline.symbolic;

import java.util.Arrays;
import org.reachline.clocks.Prefetch;

/**
 * Fetches what some searches in {@link KeyTable}s will read. See {@link Prefetch}. The addresses are worked out first, since
 * the shorter the loop that reads, the more of its waits overlap. One thread uses it at a time.
 */
public final class TablePrefetch {
    /** Most searches end within so many cells. */
    private static final int REACH = 16;

    private final Prefetch prefetch = new Prefetch();
    private final int[][] cells = new int[Prefetch.AT_ONCE][];
    private final int[] firsts = new int[Prefetch.AT_ONCE];
    private final int[] lasts = new int[Prefetch.AT_ONCE];

    /** Notes the search with an index. */
    public void set(int index, KeyTable table, long hash) {
        cells[index] = table.cells;
        firsts[index] = table.home(hash);
        lasts[index] = Math.min(firsts[index] + REACH, table.lastCell());
    }

    public void fetch(int count) {
        int read = 0;
        for (int index = 0; index < count; index++) {
            read += cells[index][firsts[index]] + cells[index][lasts[index]];
        }
        prefetch.use(read);
        Arrays.fill(cells, 0, count, null);
    }
}
