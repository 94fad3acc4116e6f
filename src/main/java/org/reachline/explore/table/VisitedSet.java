package org.reachline.explore.table;

import java.util.Arrays;
import java.util.Objects;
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

    private final QuotientTable[] tables = new QuotientTable[TABLES];
    private final Searches searches = new Searches(tables);
    private final int words;
    private final int hintBits;
    private final int keyBits;
    private long size;

    /** Makes a set with room for about this many states. It grows as needed. */
    public VisitedSet(Shape shape, MemoryPool memory, long expectedStates) {
        words = shape.words();
        hintBits = shape.hintBits();
        keyBits = Math.clamp(shape.stateBits(), MIN_KEY_BITS, Long.SIZE - hintBits);
        int tailBytes = Math.max(0, shape.bytes() - Long.BYTES);
        int slotBits = Math.clamp(
                Long.SIZE - 1 - Long.numberOfLeadingZeros(expectedStates / TABLES),
                FIRST_SLOT_BITS,
                keyBits - TABLE_BITS);
        try {
            for (int table = 0; table < TABLES; table++) {
                long slots = (long) (TABLES + table) << (slotBits - TABLE_BITS);
                tables[table] = new QuotientTable(memory, slots, keyBits - TABLE_BITS - slotBits, tailBytes);
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    public long size() {
        return size;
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

    private void makeRoom(int block) {
        for (int table = 0; table < TABLES; table++) {
            while (!tables[table].hasRoomFor(block)) {
                tables[table] = tables[table].doubled();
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
        long tail = 0;
        for (int word = 1; word < words; word++) {
            tail = (tail ^ states[offset + word]) * SECOND_MULTIPLIER;
            tail = (tail ^ tail >>> 32) * FIRST_MULTIPLIER;
        }
        long used = -1L << (Long.SIZE - keyBits);
        long key = (states[offset] >>> hintBits << (Long.SIZE - keyBits) ^ tail) & used;
        key = ((key ^ key >>> (keyBits / 2)) & used) * FIRST_MULTIPLIER;
        key = ((key ^ key >>> (keyBits / 2)) & used) * SECOND_MULTIPLIER;
        return ((key ^ key >>> (keyBits / 2)) & used) * FIRST_MULTIPLIER;
    }

    @Override
    public void close() {
        Arrays.stream(tables).filter(Objects::nonNull).forEach(QuotientTable::close);
        Arrays.fill(tables, null);
    }
}
