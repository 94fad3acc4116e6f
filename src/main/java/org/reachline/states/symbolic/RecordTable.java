package org.reachline.states.symbolic;

import java.util.Arrays;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.HashSlots;

/**
 * Records of some int fields, found by a key that is a string of ints. Whole keys are compared. A record is named by a
 * positive id that never changes, and its fields start at 0. One thread uses it at a time.
 *
 * <p>A record's fields, its key's length and its key lie together, so that finding and changing it touch one place.
 */
public final class RecordTable {
    /** Is no record's id. */
    public static final int NONE = 0;

    private static final int PAGE_BITS = 14;
    private static final int PAGE_INTS = 1 << PAGE_BITS;
    private static final int FIRST_PAGE_INTS = 1 << 8;

    private final MemoryAccount memory;
    private final int fields;

    /** A page ends with a length of -1. A record longer than a page has one to itself. */
    private int[][] pages = new int[4][];

    private int lastPage;
    private int used = 1;
    private long[] slots;
    private int size;

    public RecordTable(int fields, MemoryAccount memory) {
        this.fields = fields;
        this.memory = memory;
        pages[0] = memory.newInts(FIRST_PAGE_INTS);
        slots = memory.newLongs(1 << 5);
    }

    public int size() {
        return size;
    }

    public int get(int id, int field) {
        return pages[id >>> PAGE_BITS][(id & PAGE_INTS - 1) + field];
    }

    public void set(int id, int field, int value) {
        pages[id >>> PAGE_BITS][(id & PAGE_INTS - 1) + field] = value;
    }

    private int keyLength(int id) {
        return get(id, fields);
    }

    public int[] key(int id) {
        int start = (id & PAGE_INTS - 1) + fields + 1;
        return Arrays.copyOfRange(pages[id >>> PAGE_BITS], start, start + keyLength(id));
    }

    /** Returns the id of the record whose key is a part of an array. It is added if there is none. */
    public int intern(int[] words, int from, int length) {
        int hash = hash(words, from, length);
        int mask = slots.length - 1;
        int slot = hash & mask;
        for (long content; (content = slots[slot]) != 0; slot = slot + 1 & mask) {
            if (HashSlots.hashOf(content) == hash && hasKey((int) content, words, from, length)) {
                return (int) content;
            }
        }
        int id = append(words, from, length);
        slots[slot] = HashSlots.content(hash, id);
        if (++size > slots.length / 4 * 3) {
            slots = HashSlots.doubled(slots, memory);
        }
        return id;
    }

    /** Takes two words at a time, since each multiplication waits for the one before. */
    static int hash(int[] words, int from, int length) {
        long hash = length % 2 == 0 ? length : (long) words[from] << Integer.SIZE | length;
        for (int index = from + length % 2; index < from + length; index += 2) {
            long pair = ((long) words[index] << Integer.SIZE) + words[index + 1];
            hash = Long.rotateLeft(hash * 0x9E3779B97F4A7C15L, 29) + pair;
        }
        hash = (hash ^ hash >>> Integer.SIZE) * 0x9E3779B97F4A7C15L;
        return (int) (((hash ^ hash >>> 29) * 0xBF58476D1CE4E5B9L) >>> Integer.SIZE);
    }

    /** Returns the record that was added after one, or the first after {@link #NONE}, or {@link #NONE} at the end. */
    public int next(int id) {
        int page = id >>> PAGE_BITS;
        int offset = id == NONE ? 1 : (id & PAGE_INTS - 1) + fields + 1 + keyLength(id);
        if (page < lastPage && pages[page][offset + fields] < 0) {
            return (page + 1) << PAGE_BITS;
        }
        return page == lastPage && offset == used ? NONE : page << PAGE_BITS | offset;
    }

    private boolean hasKey(int id, int[] words, int from, int length) {
        int[] page = pages[id >>> PAGE_BITS];
        int start = (id & PAGE_INTS - 1) + fields + 1;
        if (page[start - 1] != length) {
            return false;
        }
        int matched = 0;
        while (matched < length && page[start + matched] == words[from + matched]) {
            matched++;
        }
        return matched == length;
    }

    private int append(int[] words, int from, int length) {
        int header = fields + 1;
        if (used + 2 * header + length > pages[lastPage].length) {
            turnPage(2 * header + length);
        }
        int id = lastPage << PAGE_BITS | used;
        pages[lastPage][used + fields] = length;
        System.arraycopy(words, from, pages[lastPage], used + header, length);
        used += header + length;
        return id;
    }

    private void turnPage(int leastInts) {
        if (lastPage == Integer.MAX_VALUE >>> PAGE_BITS) {
            throw MemoryAccount.full();
        }
        int ints = Math.max(leastInts, Math.min(PAGE_INTS, 4 * Math.min(PAGE_INTS, pages[lastPage].length)));
        if (lastPage + 1 == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pages.length);
        }
        pages[lastPage + 1] = memory.newInts(ints);
        pages[lastPage++][used + fields] = -1;
        used = 0;
    }
}
