package org.reachline.explore.untimed.table;

import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.memory.RawMemory;

/**
 * The states that one owner has seen, without their hints. Used by the thread that made it.
 *
 * <p>It is exact: a state's first word is mixed by a bijection, and the rest is stored as it is. It is split into
 * tables of staggered sizes, so that they double at different times and memory grows smoothly.
 */
public final class VisitedSet implements AutoCloseable {
    private static final int TABLE_BITS = Searches.TABLE_BITS;
    private static final int TABLES = 1 << TABLE_BITS;
    private static final int FIRST_SLOT_BITS = 7;
    private static final int MIN_KEY_BITS = 24;
    private static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long SECOND_MULTIPLIER = 0xBF58476D1CE4E5B9L;
    private static final long FIRST_INVERSE = inverse(FIRST_MULTIPLIER);
    private static final long SECOND_INVERSE = inverse(SECOND_MULTIPLIER);

    private final QuotientTable[] tables = new QuotientTable[TABLES];
    private final Searches searches = new Searches(tables);
    private final int words;
    private final int hintBits;
    private final int keyBits;
    private final int tailBytes;
    private final long salt;
    private final long[] sifted;
    private long size;
    private int siftedTable = TABLES;
    private long siftedSlot;

    /**
     * Makes an empty set. Sets that pass states to each other need different seeds: states leave in the order of their
     * keys, in which they would all crowd into one end of a smaller table.
     */
    public VisitedSet(StateWidths shape, MemoryPool memory, long seed) {
        salt = HashCommon.murmurHash3(seed);
        sifted = new long[shape.words()];
        words = shape.words();
        hintBits = shape.hintBits();
        keyBits = Math.clamp(shape.stateBits(), MIN_KEY_BITS, Long.SIZE - hintBits);
        tailBytes = Math.max(0, shape.bytes() - Long.BYTES);
        try {
            for (int table = 0; table < TABLES; table++) {
                long slots = (long) (TABLES + table) << (FIRST_SLOT_BITS - TABLE_BITS);
                tables[table] = new QuotientTable(memory, slots, keyBits - TABLE_BITS - FIRST_SLOT_BITS, tailBytes);
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    public long size() {
        return size;
    }

    public long memoryBytes() {
        return Arrays.stream(tables).mapToLong(QuotientTable::memoryBytes).sum();
    }

    /** Adds the first {@code count} states, moves those that are new to the front, and returns how many they are. */
    public int keepNew(long[] states, int count) {
        int kept = 0;
        for (int first = 0; first < count; first += Searches.CAPACITY) {
            int block = Math.min(Searches.CAPACITY, count - first);
            makeRoom(block);
            startSearches(states, first, block);
            kept = words == 1 ? addNarrow(states, first, block, kept) : addWide(states, first, block, kept);
        }
        size += kept;
        return kept;
    }

    /** Removes the first {@code count} states, moves those that it held to the front, and returns how many they are. It is not sifting. */
    public int remove(long[] states, int count) {
        int removed = 0;
        for (int first = 0; first < count; first += Searches.CAPACITY) {
            int block = Math.min(Searches.CAPACITY, count - first);
            startSearches(states, first, block);
            for (int index = 0; index < block; index++) {
                int offset = (first + index) * words;
                if (searches.remove(index, states, offset + 1)) {
                    System.arraycopy(states, offset, states, removed++ * words, words);
                }
            }
        }
        size -= removed;
        return removed;
    }

    /** Begins to pass over all states, in calls of {@link #sift}. */
    public void startSifting() {
        siftedTable = 0;
        siftedSlot = 0;
    }

    public boolean sifting() {
        return siftedTable < TABLES;
    }

    /**
     * Shows a filter the next states, at most about {@code count}, and removes those for which it is true. States may be
     * added between calls, and one that stays may be shown twice. The filter's array is used again.
     */
    public void sift(int count, Predicate<long[]> removes) {
        siftedSlot = sift(siftedTable, siftedSlot, count, removes);
        if (siftedSlot == QuotientTable.END) {
            siftedTable++;
            siftedSlot = 0;
        }
    }

    /** Shows about this many states, if it has them. Their keys come first, so they are as good as random. */
    public void sample(int count, Consumer<long[]> action) {
        int[] left = {count};
        for (startSifting(); sifting() && left[0] > 0; ) {
            sift(left[0], state -> {
                action.accept(state);
                left[0]--;
                return false;
            });
        }
        siftedTable = TABLES;
    }

    private long sift(int table, long slot, int count, Predicate<long[]> removes) {
        long tableBits = (long) table << (Long.SIZE - TABLE_BITS);
        return tables[table].sift(slot, count, (key, tailAddress) -> {
            decode(tableBits | key >>> TABLE_BITS, tailAddress);
            boolean removed = removes.test(sifted);
            size -= removed ? 1 : 0;
            return removed;
        });
    }

    /** A pass over all states that shows each once. None may be added or removed meanwhile. */
    public final class Reading {
        private int table;
        private long slot;

        /** Shows about this many more states, in an array that is used again. Returns whether others are left. */
        public boolean show(int count, Consumer<long[]> action) {
            slot = sift(table, slot, count, state -> {
                action.accept(state);
                return false;
            });
            if (slot == QuotientTable.END) {
                table++;
                slot = 0;
            }
            return table < TABLES;
        }
    }

    private void makeRoom(int block) {
        for (int table = 0; table < TABLES; table++) {
            while (!tables[table].hasRoomFor(block)) {
                tables[table] = tables[table].doubled();
                siftedSlot *= table == siftedTable ? 2 : 1;
            }
        }
    }

    private void startSearches(long[] states, int first, int block) {
        for (int index = 0; index < block; index++) {
            searches.setKey(index, keyOf(states, (first + index) * words));
        }
        searches.start(block);
    }

    private int addNarrow(long[] states, int first, int block, int kept) {
        for (int position = 0, misses = searches.listMisses(block); position < misses; position++) {
            int index = searches.miss(position);
            states[kept] = states[first + index];
            kept += searches.add(index) ? 1 : 0;
        }
        return kept;
    }

    private int addWide(long[] states, int first, int block, int kept) {
        for (int index = 0; index < block; index++) {
            int offset = (first + index) * words;
            if (searches.add(index, states, offset + 1)) {
                System.arraycopy(states, offset, states, kept++ * words, words);
            }
        }
        return kept;
    }

    /** For each tail, a bijection from the first word's identity to the top {@code keyBits} bits of a long. */
    private long keyOf(long[] states, int offset) {
        long used = -1L << (Long.SIZE - keyBits);
        long key = (states[offset] >>> hintBits << (Long.SIZE - keyBits) ^ hashOfTail(states, offset)) & used;
        key = ((key ^ key >>> (keyBits / 2)) & used) * FIRST_MULTIPLIER;
        key = ((key ^ key >>> (keyBits / 2)) & used) * SECOND_MULTIPLIER;
        return ((key ^ key >>> (keyBits / 2)) & used) * FIRST_MULTIPLIER;
    }

    private long hashOfTail(long[] states, int offset) {
        long hash = salt;
        for (int word = 1; word < words; word++) {
            hash = (hash ^ states[offset + word]) * SECOND_MULTIPLIER;
            hash = (hash ^ hash >>> 32) * FIRST_MULTIPLIER;
        }
        return hash;
    }

    /** Undoes {@link #keyOf}. */
    private void decode(long key, long tailAddress) {
        for (int done = 0; done < tailBytes; done += Long.BYTES) {
            long mask = RawMemory.lowBits(Math.min(Long.BYTES, tailBytes - done) * Byte.SIZE);
            sifted[1 + done / Long.BYTES] = RawMemory.get(tailAddress + done) & mask;
        }
        long mixed = unfold(unfold(unfold(key * FIRST_INVERSE) * SECOND_INVERSE) * FIRST_INVERSE);
        sifted[0] = (mixed ^ hashOfTail(sifted, 0)) >>> (Long.SIZE - keyBits) << hintBits;
    }

    private long unfold(long key) {
        int half = keyBits / 2;
        return (key ^ key >>> half ^ key >>> half >>> half) & -1L << (Long.SIZE - keyBits);
    }

    private static long inverse(long odd) {
        return BigInteger.valueOf(odd).modInverse(BigInteger.TWO.pow(Long.SIZE)).longValue();
    }

    @Override
    public void close() {
        Arrays.stream(tables).filter(Objects::nonNull).forEach(QuotientTable::close);
        Arrays.fill(tables, null);
    }
}
