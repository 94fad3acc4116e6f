package org.reachline.explore.words;

import static org.reachline.platform.memory.RawMemory.get;
import static org.reachline.platform.memory.RawMemory.getInt;
import static org.reachline.platform.memory.RawMemory.set;
import static org.reachline.platform.memory.RawMemory.setInt;

import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.RawMemory;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.words.WordList;

/**
 * The visited words of each of the {@link MarkingRecords}, in an open hash table of its own. A slot has a key and then a mask, which is 0
 * if it is free. One thread uses it.
 */
final class WordTables {
    private static final int FULLEST_PERCENT = 80;

    /** So many searches wait for memory together. */
    private static final int AT_ONCE = 64;

    private final MarkingRecords records;
    private final NativeBlocks blocks;
    private final long seed;
    private final Prefetch prefetch = new Prefetch();
    private final long[] homes = new long[AT_ONCE];

    /** Owners that pass tables to each other have different seeds, or they would fill each other's in clusters. */
    WordTables(MarkingRecords records, NativeBlocks blocks, long seed) {
        this.records = records;
        this.blocks = blocks;
        this.seed = seed | 1;
    }

    /** Lists those of some slots that are not free. */
    static void read(long first, int slots, int keyBytes, WordList list) {
        int parts = Math.ceilDiv(keyBytes, Long.BYTES);
        list.makeRoom(parts, slots);
        long bits = firstPartBits(keyBytes);
        long[] keys = list.keys[0];
        int size = list.size;
        for (int index = 0; index < slots; index++) {
            long slot = first + (long) index * (keyBytes + Integer.BYTES);
            keys[size] = get(slot) & bits;
            for (int part = 1; part < parts; part++) {
                list.keys[part][size] = get(slot + (long) part * Long.BYTES);
            }
            int mask = getInt(slot + keyBytes);
            list.masks[size] = mask;
            size += (mask | -mask) >>> 31;
        }
        list.size = size;
    }

    /** Adds the words of a list from one on to a record's table, and leaves only what was new of them in the list. */
    void addNew(long record, WordList list, int from) {
        int end = list.size;
        list.size = from;
        for (int next = from; next < end; ) {
            int room = (int) ((long) records.slots(record) * FULLEST_PERCENT / 100) - records.used(record);
            if (room <= 0) {
                grow(record, records.slots(record) == 0 ? 2 + 3L * (end - from) / 2 : 2L * records.slots(record));
            } else {
                int count = Math.min(Math.min(AT_ONCE, room), end - next);
                addSome(record, list, next, count);
                next += count;
            }
        }
    }

    void free(long record) {
        if (records.slots(record) > 0) {
            blocks.free(
                    records.table(record), (long) records.slots(record) * (records.keyBytes(record) + Integer.BYTES));
        }
    }

    private void addSome(long record, WordList list, int from, int count) {
        int keyBytes = records.keyBytes(record);
        int parts = Math.ceilDiv(keyBytes, Long.BYTES);
        int stride = keyBytes + Integer.BYTES;
        int slots = records.slots(record);
        long table = records.table(record);
        long end = table + (long) slots * stride;
        for (int index = 0; index < count; index++) {
            homes[index] = table + home(list.hash(from + index, parts), slots) * stride;
        }
        fetch(count, end - stride);
        long bits = firstPartBits(keyBytes);
        long[] keys = list.keys[0];
        int kept = list.size;
        int added = 0;
        for (int index = 0; index < count; index++) {
            int word = from + index;
            long key = keys[word];
            long slot = homes[index];
            int known;
            // One branch serves for a free slot and for the right one, since the processor could not guess which it is.
            while ((((get(slot) & bits) ^ key) & ((known = getInt(slot + keyBytes)) | -known) >> 31) != 0
                    || (parts > 1 && known != 0 && !restEquals(slot, list, word, parts))) {
                slot = slot + stride == end ? table : slot + stride;
            }
            set(slot, key);
            for (int part = 1; part < parts; part++) {
                set(slot + (long) part * Long.BYTES, list.keys[part][word]);
                list.keys[part][kept] = list.keys[part][word];
            }
            int fresh = list.masks[word] & ~known;
            setInt(slot + keyBytes, known | fresh);
            added += ~(known | -known) >>> 31;
            keys[kept] = key;
            list.masks[kept] = fresh;
            kept += (fresh | -fresh) >>> 31;
        }
        list.size = kept;
        records.setUsed(record, records.used(record) + added);
    }

    private void fetch(int count, long lastSlot) {
        int read = 0;
        for (int index = 0; index < count; index++) {
            read += getInt(homes[index]) + getInt(Math.min(lastSlot, homes[index] + 40));
        }
        prefetch.use(read);
    }

    private void grow(long record, long wanted) {
        int keyBytes = records.keyBytes(record);
        int stride = keyBytes + Integer.BYTES;
        long slots = NativeBlocks.sizeFor(wanted * stride) / stride;
        if (slots > Integer.MAX_VALUE) {
            throw MemoryAccount.full();
        }
        long table = blocks.allocate(slots * stride);
        long end = table + slots * stride;
        RawMemory.clear(table, end - table);
        long bits = firstPartBits(keyBytes);
        long old = records.table(record);
        for (long oldEnd = old + (long) records.slots(record) * stride; old != oldEnd; old += stride) {
            int mask = getInt(old + keyBytes);
            if (mask != 0) {
                long hash = get(old) & bits;
                for (int at = Long.BYTES; at < keyBytes; at += Long.BYTES) {
                    hash = WordList.mix(hash) + get(old + at);
                }
                long slot = table + home(WordList.mix(hash), (int) slots) * stride;
                while (getInt(slot + keyBytes) != 0) {
                    slot = slot + stride == end ? table : slot + stride;
                }
                set(slot, get(old));
                if (keyBytes > Long.BYTES) {
                    RawMemory.move(old, slot, keyBytes);
                }
                setInt(slot + keyBytes, mask);
            }
        }
        free(record);
        records.setTable(record, table, (int) slots);
    }

    private long home(long hash, int slots) {
        return (((hash * seed) >>> Integer.SIZE) * slots) >>> Integer.SIZE;
    }

    static long firstPartBits(int keyBytes) {
        return RawMemory.lowBits(Byte.SIZE * Math.min(Long.BYTES, keyBytes));
    }

    private static boolean restEquals(long slot, WordList list, int word, int parts) {
        int part = 1;
        while (part < parts && get(slot + (long) part * Long.BYTES) == list.keys[part][word]) {
            part++;
        }
        return part == parts;
    }
}
