package org.reachline.states.symbolic;

import static com.google.common.base.Preconditions.checkState;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Backoff;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * Keys of a fixed number of {@link PackedWords}, such as markings, each with a value that is not 0. Whole keys are compared. One
 * thread uses it at a time.
 *
 * <p>It is an open hash table with linear probing. A <i>slot</i> is the index of a key's words in {@link #cells}, which
 * its value follows. Slots change whenever a key is added.
 *
 * <p>Several threads may use its methods for <i>sharing</i> at once, while none uses the others. Those never move a key.
 */
public final class KeyTable {
    private static final VarHandle CELL = MethodHandles.arrayElementVarHandle(int[].class);

    /** The value of a slot whose key a sharing thread is writing. */
    private static final int CLAIMED = Integer.MIN_VALUE;

    /** A sharing thread gets this part of the room that is left, up to so many keys. */
    private static final int PART_OF_ROOM = 64;

    private static final int MOST_ROOM_AT_ONCE = 1024;
    private static final int FEWEST_SLOTS = 8;
    private static final int SAMPLED_KEYS = 256;

    /** A small table stays emptier, so that most searches end at their first slot. */
    private static final int SMALL_SLOTS = 1 << 12;

    private static final int FULLEST_PERCENT_IF_SMALL = 50;
    private static final int FULLEST_PERCENT = 75;
    private static final int FULLEST_PERCENT_IF_SHORT = 88;

    private final int words;
    private final long seed;
    private final MemoryAccount memory;
    public int[] cells;
    private int slots;
    private int size;
    private int mostSize;

    /** Tables that pass keys to each other have different seeds, or they would fill each other in clusters. */
    public KeyTable(int words, long seed, MemoryAccount memory) {
        this(words, seed, FEWEST_SLOTS, memory);
    }

    private KeyTable(int words, long seed, int slots, MemoryAccount memory) {
        this.words = words;
        this.seed = seed | 1;
        this.memory = memory;
        cells = allocate(slots);
    }

    public int cellsPerSlot() {
        return words + 1;
    }

    public int size() {
        return size;
    }

    /** Returns the slot at which the search for a key with this {@link PackedWords#hash hash} begins. */
    int home(long hash) {
        return (int) ((((hash * seed) >>> Integer.SIZE) * slots) >>> Integer.SIZE) * (words + 1);
    }

    /** Returns the slot of the key whose words begin at {@code at}, or the free one where it belongs. */
    public int find(int[] keys, int at, long hash) {
        return probe(cells, home(hash), keys, at);
    }

    /** Searches its cells from a slot on. */
    int probe(int[] table, int start, int[] keys, int at) {
        int first = keys[at];
        int second = keys[at + 1];
        int slot = start;
        while (table[slot + words] != 0
                && (((table[slot] ^ first) | (table[slot + 1] ^ second)) != 0
                        || !PackedWords.restEquals(table, slot, keys, at, words))) {
            slot = following(table, slot);
        }
        return slot;
    }

    public int find(int[] keys, int at) {
        return find(keys, at, PackedWords.hash(keys, at, words));
    }

    /** Returns 0 for a free slot. */
    public int value(int slot) {
        return cells[slot + words];
    }

    public void setValue(int slot, int value) {
        cells[slot + words] = value;
    }

    /** Puts a key into the slot that was found for it, which is free or has just been vacated. */
    public void add(int slot, int[] keys, int at, int value) {
        PackedWords.copy(keys, at, cells, slot, words);
        setValue(slot, value);
        if (++size > mostSize) {
            makeRoom();
        }
    }

    /** Returns the first slot from one on that is not free, or the length of the cells. */
    public int nextFrom(int slot) {
        int next = slot;
        while (next < cells.length && value(next) == 0) {
            next += words + 1;
        }
        return next;
    }

    public int after(int slot) {
        return nextFrom(slot + words + 1);
    }

    /** Lists the slots with positive values from one up to another, with no branch that depends on them. Returns how many there are. */
    public int listPositive(int from, int end, int[] listedSlots, int[] values) {
        int[] table = cells;
        int count = 0;
        for (int slot = from; slot < end; slot += words + 1) {
            int value = table[slot + words];
            listedSlots[count] = slot;
            values[count] = value;
            count += (-value & ~value) >>> 31;
        }
        return count;
    }

    /** Returns the first slot of one of some equal parts, or the length of the cells for the part after the last. */
    public int startOfPart(int part, int parts) {
        return (int) ((long) slots * part / parts) * (words + 1);
    }

    /** Replaces the values of one of some parts. */
    public void replaceValues(IntUnaryOperator replace, int part, int parts) {
        for (int cell = startOfPart(part, parts) + words, end = startOfPart(part + 1, parts);
                cell < end;
                cell += words + 1) {
            cells[cell] = replace.applyAsInt(cells[cell]);
        }
    }

    /** Removes the keys whose slots a test accepts, and frees their room. */
    public void removeIf(IntPredicate leaves) {
        for (int slot = nextFrom(0); slot < cells.length; slot = after(slot)) {
            if (leaves.test(slot)) {
                setValue(slot, 0);
                size--;
            }
        }
        rebuild(FEWEST_SLOTS + 3L * size / 2);
    }

    /**
     * Grows at once to hold so many keys in all, if it would have to. It leaves as little room as {@link #makeRoom} would.
     * A table that has grown while memory was short may already hold more than {@link #mostSize}.
     */
    public void reserve(int keys) {
        if (keys > Math.max(size, mostSize)) {
            long room = memory.roomBytes();
            int percent = room > 2 * memory.heldBytes()
                    ? FULLEST_PERCENT_IF_SMALL
                    : room >= memory.heldBytes() / 4 ? FULLEST_PERCENT : FULLEST_PERCENT_IF_SHORT;
            rebuild(FEWEST_SLOTS + 100L * keys / percent);
            mostSize = Math.max(mostSize, keys);
        }
    }

    /** For sharing: searches from a slot on, and returns the key's slot, or the complement of the free one where it belongs for now. */
    public int findShared(int start, int[] keys, int at) {
        int[] table = cells;
        int slot = start;
        while (sharedValue(slot) != 0) {
            if (((table[slot] ^ keys[at]) | (table[slot + 1] ^ keys[at + 1])) == 0
                    && PackedWords.restEquals(table, slot, keys, at, words)) {
                return slot;
            }
            slot = following(table, slot);
        }
        return ~slot;
    }

    /** For sharing: returns a slot's value. Unless that is 0, its key can be read. */
    public int sharedValue(int slot) {
        int value = (int) CELL.getAcquire(cells, slot + words);
        for (int tries = 0; value == CLAIMED; tries++) {
            Backoff.pause(tries);
            value = (int) CELL.getAcquire(cells, slot + words);
        }
        return value;
    }

    /** For sharing: replaces a value that is not 0, unless another thread has. */
    public boolean replaceShared(int slot, int expected, int value) {
        return CELL.compareAndSet(cells, slot + words, expected, value);
    }

    /** For sharing: puts a key into a slot, unless that is no longer free. The caller has {@link #takeRoom taken room}. */
    public boolean addShared(int slot, int[] keys, int at, int value) {
        if (!replaceShared(slot, 0, CLAIMED)) {
            return false;
        }
        PackedWords.copy(keys, at, cells, slot, words);
        CELL.setRelease(cells, slot + words, value);
        return true;
    }

    /** For sharing: returns how many keys the caller may add, which is 0 if the table must grow. They count in its size at once. */
    public synchronized int takeRoom() {
        int keys = Math.clamp(Math.ceilDiv(mostSize - size, PART_OF_ROOM), 0, MOST_ROOM_AT_ONCE);
        size += keys;
        return keys;
    }

    /** Takes back the room that a sharing thread has not used. */
    public void returnRoom(int keys) {
        size -= keys;
    }

    /** Whether it should {@link #makeRoom} before it is shared again. */
    public boolean isNearlyFull() {
        return size >= mostSize - mostSize / (memory.roomBytes() > memory.heldBytes() ? 6 : 32);
    }

    /** Whether the next key would make it grow. */
    public boolean isFull() {
        return size >= mostSize;
    }

    /**
     * Moves the keys whose hashes a test accepts into a new table of its own size, and returns that. It does nothing, and returns
     * null, unless those seem to be about half of them and the memory would let it double.
     */
    public @Nullable KeyTable split(LongPredicate leaves) {
        if (!mayDouble() || !seemsToHalve(leaves)) {
            return null;
        }
        KeyTable other = new KeyTable(words, seed, slots, memory);
        int[] table = cells;
        int free = freeFrom(table, 0);
        // No search passes a free slot. So from one on, each key that stays can only move back, to a slot that is done
        // with.
        for (int slot = following(table, free); slot != free; slot = following(table, slot)) {
            int value = table[slot + words];
            if (value != 0) {
                table[slot + words] = 0;
                long hash = PackedWords.hash(table, slot, words);
                int leaving = leaves.test(hash) ? 1 : 0;
                other.size += leaving;
                put(leaving == 1 ? other.cells : table, hash, table, slot, value);
            }
        }
        size -= other.size;
        return other;
    }

    private boolean seemsToHalve(LongPredicate leaves) {
        int leaving = 0;
        int seen = 0;
        for (int slot = nextFrom(0); slot < cells.length && seen < SAMPLED_KEYS; slot = after(slot), seen++) {
            leaving += leaves.test(PackedWords.hash(cells, slot, words)) ? 1 : 0;
        }
        return Math.min(leaving, seen - leaving) >= seen / 4;
    }

    private boolean mayDouble() {
        return memory.roomBytes() > 2 * memory.heldBytes();
    }

    /** Doubling moves each key less often, but leaves more room unused. So the less memory is left, the less it grows. */
    public void makeRoom() {
        long room = memory.roomBytes();
        long mostIfShort = (long) slots * FULLEST_PERCENT_IF_SHORT / 100;
        if (room >= memory.heldBytes() / 4) {
            rebuild(slots + (long) (mayDouble() ? slots : slots / 3));
        } else if (Math.max(size - 1, mostSize) >= mostIfShort) {
            rebuild(slots + (long) slots / 4);
        } else {
            mostSize = (int) mostIfShort;
        }
    }

    private void rebuild(long newSlots) {
        checkState(newSlots > size, "a search ends only at a free slot");
        int[] old = cells;
        int[] table = allocate(newSlots);
        for (int from = 0; from < old.length; from += words + 1) {
            if (old[from + words] != 0) {
                put(table, PackedWords.hash(old, from, words), old, from, old[from + words]);
            }
        }
        cells = table;
        memory.free(old);
    }

    /** Writes a key into cells of this table's size, which lack it. */
    private void put(int[] table, long hash, int[] keys, int at, int value) {
        int slot = freeFrom(table, home(hash));
        PackedWords.copy(keys, at, table, slot, words);
        table[slot + words] = value;
    }

    private int freeFrom(int[] table, int start) {
        int slot = start;
        while (table[slot + words] != 0) {
            slot = following(table, slot);
        }
        return slot;
    }

    private int following(int[] table, int slot) {
        return slot + words + 1 == table.length ? 0 : slot + words + 1;
    }

    private int[] allocate(long newSlots) {
        int[] table = memory.newInts(newSlots * (words + 1));
        slots = (int) newSlots;
        int percent = slots < SMALL_SLOTS ? FULLEST_PERCENT_IF_SMALL : FULLEST_PERCENT;
        mostSize = (int) (newSlots * percent / 100);
        return table;
    }
}
