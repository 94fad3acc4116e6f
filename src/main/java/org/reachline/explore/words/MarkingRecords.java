package org.reachline.explore.words;

import static org.reachline.platform.memory.RawMemory.get;
import static org.reachline.platform.memory.RawMemory.getInt;
import static org.reachline.platform.memory.RawMemory.set;
import static org.reachline.platform.memory.RawMemory.setInt;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.reachline.platform.memory.RawMemory;

/**
 * What an owner knows of each of its markings. A record has a number, from 1, and an address, neither of which changes. One thread uses it.
 */
final class MarkingRecords {
    private static final int PER_BLOCK = 255;

    // Where the fields of a record lie. It begins with its link in the mailboxes.
    private static final int TABLE = Mailboxes.LINK_BYTES;
    private static final int SLOTS = TABLE + 8;
    private static final int USED = TABLE + 12;
    private static final int KEY_BYTES = TABLE + 16;
    private static final int DEPTH_AND_SHARD = TABLE + 20;

    /** Its sign is the flag. */
    private static final int STATES = TABLE + 24;

    private static final int MARKING = TABLE + 32;

    private final NativeBlocks blocks;
    private final int words;
    private final int bytesEach;
    private final LongArrayList starts = new LongArrayList();
    private int end = 1;

    /** The first record that was removed, which has the number of the next in place of its words, or 0. */
    private int removed;

    /** A marking has so many words. */
    MarkingRecords(NativeBlocks blocks, int words) {
        this.blocks = blocks;
        this.words = words;
        // Most markings then have one line of the processor's cache each.
        bytesEach = Math.max(64, MARKING + words * Integer.BYTES);
    }

    /** Returns the number of a new record, which has no table and no letters. */
    int add(int[] markings, int at, int shard, int keyBytes) {
        int number = removed;
        if (number != 0) {
            removed = used(addressOf(number));
        } else {
            if (end / PER_BLOCK == starts.size()) {
                starts.add(blocks.allocate((PER_BLOCK + 1L) * bytesEach) + 63 & -64);
            }
            number = end++;
        }
        long record = addressOf(number);
        RawMemory.clear(record, MARKING);
        setInt(record + KEY_BYTES, keyBytes);
        setInt(record + DEPTH_AND_SHARD, shard);
        for (int word = 0; word < words; word++) {
            setInt(record + MARKING + (long) word * Integer.BYTES, markings[at + word]);
        }
        return number;
    }

    /** It has no letters, and its table has been freed. */
    void remove(int number) {
        setInt(addressOf(number) + KEY_BYTES, 0);
    }

    /** Tells whether a record was removed, and then lets a later one have its number. */
    boolean reuseIfRemoved(int number) {
        if (isRemoved(number)) {
            setUsed(addressOf(number), removed);
            removed = number;
        }
        return isRemoved(number);
    }

    /** Returns the first number after one that has a record, or 0. */
    int after(int number) {
        int next = number + 1;
        while (next < end && isRemoved(next)) {
            next++;
        }
        return next < end ? next : 0;
    }

    private boolean isRemoved(int number) {
        return keyBytes(addressOf(number)) == 0;
    }

    long addressOf(int number) {
        return starts.getLong(number / PER_BLOCK) + (long) (number % PER_BLOCK) * bytesEach;
    }

    void readMarking(long record, int[] marking) {
        for (int word = 0; word < words; word++) {
            marking[word] = getInt(record + MARKING + (long) word * Integer.BYTES);
        }
    }

    int shard(long record) {
        return getInt(record + DEPTH_AND_SHARD) & 0xFFFF;
    }

    int keyBytes(long record) {
        return getInt(record + KEY_BYTES);
    }

    long table(long record) {
        return get(record + TABLE);
    }

    int slots(long record) {
        return getInt(record + SLOTS);
    }

    void setTable(long record, long table, int slots) {
        set(record + TABLE, table);
        setInt(record + SLOTS, slots);
    }

    /** Returns how many words its table has. */
    int used(long record) {
        return getInt(record + USED);
    }

    void setUsed(long record, int used) {
        setInt(record + USED, used);
    }

    /** Returns the least depth of its unread letters, or of those that were last read. */
    int depth(long record) {
        return getInt(record + DEPTH_AND_SHARD) >>> Short.SIZE;
    }

    void setDepth(long record, int depth) {
        setInt(record + DEPTH_AND_SHARD, depth << Short.SIZE | shard(record));
    }

    /** See {@link LetterKind#FLAG}. */
    boolean isFlagged(long record) {
        return get(record + STATES) < 0;
    }

    void flag(long record) {
        set(record + STATES, get(record + STATES) | Long.MIN_VALUE);
    }

    /** Returns how many states the words of its table have. */
    long states(long record) {
        return get(record + STATES) & Long.MAX_VALUE;
    }

    void addStates(long record, long more) {
        set(record + STATES, get(record + STATES) + more);
    }
}
