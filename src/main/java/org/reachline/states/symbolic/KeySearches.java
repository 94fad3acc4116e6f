package org.reachline.states.symbolic;

import java.util.Arrays;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * A few searches in {@link KeyTable}s that wait for memory together. See {@link Prefetch}. The addresses are worked out
 * first, since the shorter the loop that reads, the more of its waits overlap. One thread uses it at a time.
 */
public final class KeySearches {
    private static final int CELLS_PER_LINE = 16;

    /** Nearly all searches end within so many cells. */
    private static final int REACH = 28;

    private final int words;
    private final Prefetch prefetch = new Prefetch();
    private final int[][] cells = new int[Prefetch.AT_ONCE][];
    private final long[] hashes = new long[Prefetch.AT_ONCE];
    private final int[] homes = new int[Prefetch.AT_ONCE];
    private final int[] firstWords = new int[Prefetch.AT_ONCE];
    private final int[] longer = new int[Prefetch.AT_ONCE];

    /** The tables' keys have so many words. */
    public KeySearches(int words) {
        this.words = words;
    }

    /** Notes the search with an index, for a key that has this first word. */
    public void set(int index, KeyTable table, int firstWord, long hash) {
        cells[index] = table.cells;
        hashes[index] = hash;
        homes[index] = table.home(hash);
        firstWords[index] = firstWord;
    }

    /** Fetches the first slot of each search, and then two more lines for those that go on. */
    public void fetch(int count) {
        int read = 0;
        for (int index = 0; index < count; index++) {
            read += cells[index][homes[index]] + cells[index][homes[index] + words];
        }
        int longerCount = 0;
        for (int index = 0; index < count; index++) {
            int difference = cells[index][homes[index]] ^ firstWords[index];
            int value = cells[index][homes[index] + words];
            longer[longerCount] = index;
            longerCount += ((difference | -difference) & (value | -value)) >>> 31;
        }
        for (int position = 0; position < longerCount; position++) {
            int[] table = cells[longer[position]];
            int last = Math.min(homes[longer[position]] + REACH, table.length - 1);
            read += table[last] + table[Math.max(0, last - CELLS_PER_LINE)];
        }
        prefetch.use(read);
    }

    /** Returns the slot at which a search begins, in a table that has not grown since. */
    public int home(int index) {
        return homes[index];
    }

    /** Does as {@link KeyTable#find}. */
    @SuppressWarnings("ReferenceEquality") // A table that has grown has another array.
    public int find(int index, KeyTable table, int[] keys, int at) {
        if (cells[index] != table.cells) {
            set(index, table, keys[at], hashes[index]);
        }
        return table.probe(cells[index], homes[index], keys, at);
    }

    /**
     * Adds the key for which a free slot was just found. It takes the first slot of its search, and the key that was there
     * moves to the free one. The newest keys are sought the most, and would otherwise have the longest searches.
     */
    public void add(int index, KeyTable table, int free, int[] keys, int at, int value) {
        PackedWords.copy(table.cells, homes[index], table.cells, free, words);
        table.setValue(free, table.value(homes[index]));
        table.add(homes[index], keys, at, value);
    }

    /** Lets go of the tables' arrays, which they may have given up. */
    public void end(int count) {
        Arrays.fill(cells, 0, count, null);
    }
}
