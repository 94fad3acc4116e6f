package org.reachline.explore.untimed.table;

import org.reachline.platform.memory.RawMemory;

/**
 * The searches for a block of keys, which advance together: each loop does one small thing for all of them, so that
 * cache misses overlap and no branch hangs on what a slot holds. Used by one thread.
 */
final class Searches {
    static final int CAPACITY = 256;
    static final int TABLE_BITS = 3;

    private final QuotientTable[] tables;
    private final long[] keys = new long[CAPACITY];
    private final long[] addresses = new long[CAPACITY];
    private final long[] heads = new long[CAPACITY];
    /** How much each head exceeds the one in its slot: 0 if they are equal, and negative if the search must go on. */
    private final long[] excesses = new long[CAPACITY];

    private final int[] listed = new int[CAPACITY];

    /** The tables may be replaced in their array, but not during a block. */
    Searches(QuotientTable[] tables) {
        this.tables = tables;
    }

    /** The key's top bits name its table. */
    void setKey(int search, long key) {
        keys[search] = key;
    }

    /** Starts the first {@code count} searches at the home slots of their keys. */
    void start(int count) {
        for (int search = 0; search < count; search++) {
            QuotientTable table = tableOf(keys[search]);
            long key = keys[search] << TABLE_BITS;
            addresses[search] = table.home(key);
            heads[search] = table.headAtHome(key);
            listed[search] = search;
        }
        fetch(count);
    }

    private QuotientTable tableOf(long key) {
        return tables[(int) (key >>> (Long.SIZE - TABLE_BITS))];
    }

    /** Brings the slots into the cache, in a loop so tight that many loads are under way at once. */
    private void fetch(int count) {
        long sum = 0;
        for (int search = 0; search < count; search++) {
            sum += RawMemory.get(addresses[search]);
        }
        excesses[0] = sum; // Keeps the loads from being optimised away.
    }

    /** Ends the first {@code count} searches, for keys with no tails, and returns how many found nothing. */
    int listMisses(int count) {
        int open = count;
        while (open > 0) {
            open = stepOn(open);
        }
        int misses = 0;
        for (int search = 0; search < count; search++) {
            listed[misses] = search;
            misses += (int) (-excesses[search] >>> (Long.SIZE - 1));
        }
        return misses;
    }

    /** Returns the search of one of the misses, which are in ascending order. */
    int miss(int position) {
        return listed[position];
    }

    /** Adds a search's key, which has no tail, and returns whether it is new. */
    boolean add(int search) {
        return tableOf(keys[search]).add(addresses[search], heads[search]);
    }

    /** Adds a search's key, whose tail starts at {@code words[tail]}, and returns whether it is new. */
    boolean add(int search, long[] words, int tail) {
        return tableOf(keys[search]).add(addresses[search], heads[search], words, tail);
    }

    /** Removes the key of a search that has only been started, and returns whether it was there. Any tail starts at {@code words[tail]}. */
    boolean remove(int search, long[] words, int tail) {
        return tableOf(keys[search]).remove(addresses[search], heads[search], words, tail);
    }

    /** Moves the listed searches past a slot with a smaller key, and keeps only those in the list. */
    private int stepOn(int open) {
        int stillOpen = 0;
        for (int position = 0; position < open; position++) {
            int search = listed[position];
            QuotientTable table = tableOf(keys[search]);
            long excess = heads[search] - table.headAt(addresses[search]);
            long allOnesIfOpen = excess >> (Long.SIZE - 1);
            addresses[search] += table.slotBytes() & allOnesIfOpen;
            heads[search] += table.oneStep() & allOnesIfOpen;
            excesses[search] = excess;
            listed[stillOpen] = search;
            stillOpen -= (int) allOnesIfOpen;
        }
        return stillOpen;
    }
}
