package org.reachline.shard.packed.table;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigInteger;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.reachline.shard.ScratchFile;
import org.reachline.task.MemoryPool;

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
    private final QuotientTable.@Nullable Image[] images = new QuotientTable.Image[TABLES];
    private final MemoryPool memory;
    private final LongPredicate mayTake;
    private final Searches searches = new Searches(tables);
    private final int words;
    private final int hintBits;
    private final int keyBits;
    private final int tailBytes;
    private final long salt;
    private final long[] sifted;
    private long size;
    private int loadedTables;
    private int refused;
    private int siftedTable = TABLES;
    private long siftedSlot;

    /**
     * Makes an empty set, which must be {@link #loadSome loaded} before it is used. Sets that pass states to each other need different seeds: states leave in the order of their
     * keys, in which they would all crowd into one end of a smaller table.
     *
     * @param mayTake is asked before the set takes more bytes from the pool so as to grow
     */
    public VisitedSet(Shape shape, MemoryPool memory, LongPredicate mayTake, long seed) {
        this.memory = memory;
        this.mayTake = mayTake;
        salt = HashCommon.murmurHash3(seed);
        sifted = new long[shape.words()];
        words = shape.words();
        hintBits = shape.hintBits();
        keyBits = Math.clamp(shape.stateBits(), MIN_KEY_BITS, Long.SIZE - hintBits);
        tailBytes = Math.max(0, shape.bytes() - Long.BYTES);
    }

    /** Brings the next table into memory, and returns whether more remain. */
    public boolean loadSome(ScratchFile disk) {
        QuotientTable.Image image = images[loadedTables];
        long firstSlots = (long) (TABLES + loadedTables) << (FIRST_SLOT_BITS - TABLE_BITS);
        tables[loadedTables] = image == null
                ? new QuotientTable(memory, firstSlots, keyBits - TABLE_BITS - FIRST_SLOT_BITS, tailBytes)
                : image.load(memory, disk);
        return ++loadedTables < TABLES;
    }

    public void loadAll(ScratchFile disk) {
        while (loadedTables < TABLES) {
            loadSome(disk);
        }
    }

    /** Moves the next table to disk, and returns whether more remain. */
    public boolean evictSome(ScratchFile disk) {
        images[loadedTables - 1] = tables[loadedTables - 1].evict(disk);
        return --loadedTables > 0;
    }

    public long size() {
        return size;
    }

    /** Returns how many of its last states the latest {@link #keepNew} left as they were, since it could not grow. */
    public int refused() {
        return refused;
    }

    /** Adds the first {@code count} states, moves those that are new to the front, and returns how many they are. */
    public int keepNew(long[] states, int count) {
        int kept = 0;
        refused = 0;
        for (int first = 0; first < count; first += Searches.CAPACITY) {
            int block = Math.min(Searches.CAPACITY, count - first);
            if (!makeRoom(block)) {
                refused = count - first;
                break;
            }
            startSearches(states, first, block);
            kept = words == 1 ? addNarrow(states, first, block, kept) : addWide(states, first, block, kept);
        }
        size += kept;
        return kept;
    }

    /** Returns about this many states, at random. */
    public long[] sample(int count) {
        LongArrayList sample = new LongArrayList();
        tables[0].sift(0, count, (key, tailAddress) -> {
            decode(key >>> TABLE_BITS, tailAddress);
            sample.addElements(sample.size(), sifted);
            return false;
        });
        return sample.toLongArray();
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
        long tableBits = (long) siftedTable << (Long.SIZE - TABLE_BITS);
        siftedSlot = tables[siftedTable].sift(siftedSlot, count, (key, tailAddress) -> {
            decode(tableBits | key >>> TABLE_BITS, tailAddress);
            boolean removed = removes.test(sifted);
            size -= removed ? 1 : 0;
            return removed;
        });
        if (siftedSlot == QuotientTable.END) {
            siftedTable++;
            siftedSlot = 0;
        }
    }

    private boolean makeRoom(int block) {
        for (int table = 0; table < TABLES; table++) {
            while (!tables[table].hasRoomFor(block)) {
                if (!mayTake.test(2 * tables[table].memoryBytes())) {
                    return false;
                }
                tables[table] = tables[table].doubled();
                siftedSlot *= table == siftedTable ? 2 : 1;
            }
        }
        return true;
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
        for (; loadedTables > 0; loadedTables--) {
            tables[loadedTables - 1].close();
        }
    }
}
