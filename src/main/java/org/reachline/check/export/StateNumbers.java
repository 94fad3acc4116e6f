package org.reachline.check.export;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;
import org.reachline.platform.memory.MemoryPool;

/** Numbers packed states from 0, in the order they are first seen. One thread uses it at a time. */
final class StateNumbers implements AutoCloseable {
    private static final int PAGE_STATES = 1 << 16;
    private static final int FETCHED_AT_ONCE = 64;

    private final MemoryPool memory;
    private final List<Codes> pages = new ArrayList<>();
    /** A slot holds a state's hash above its number plus one, or 0 when free. */
    private final long[] slots;

    private final int capacity;
    private long reservedBytes;
    private int size;

    StateNumbers(int capacity, MemoryPool memory) {
        this.capacity = capacity;
        this.memory = memory;
        int slotCount = Math.toIntExact(capacity * 4L / 3 + 2);
        reserve((long) slotCount * Long.BYTES);
        slots = new long[slotCount];
        pages.add(new Codes());
    }

    int size() {
        return size;
    }

    /** Returns the numbers of states, new ones for those that were not seen before. */
    int[] number(Codes codes) {
        int[] numbers = new int[codes.size()];
        int[] hashes = new int[FETCHED_AT_ONCE];
        long[] fetched = new long[FETCHED_AT_ONCE];
        for (int first = 0; first < numbers.length; first += FETCHED_AT_ONCE) {
            int count = Math.min(FETCHED_AT_ONCE, numbers.length - first);
            for (int index = 0; index < count; index++) {
                hashes[index] = codes.hash(first + index);
            }
            // These loads do not depend on each other, so their cache misses overlap.
            for (int index = 0; index < count; index++) {
                fetched[index] = slots[home(hashes[index])];
            }
            for (int index = 0; index < count; index++) {
                numbers[first + index] = holds(fetched[index], codes, first + index, hashes[index])
                        ? numberIn(fetched[index])
                        : findOrAdd(codes, first + index, hashes[index]);
            }
        }
        return numbers;
    }

    /** Returns a copy of the states from one number up to another. */
    Codes codes(int from, int to) {
        Codes codes = new Codes();
        for (int number = from; number < to; number++) {
            codes.add(pages.get(number / PAGE_STATES), number % PAGE_STATES);
        }
        return codes;
    }

    @Override
    public void close() {
        memory.release(reservedBytes);
    }

    private int findOrAdd(Codes codes, int index, int hash) {
        int slot = home(hash);
        for (; slots[slot] != 0; slot = slot + 1 == slots.length ? 0 : slot + 1) {
            if (holds(slots[slot], codes, index, hash)) {
                return numberIn(slots[slot]);
            }
        }
        checkState(size < capacity, "the graph has more than the %s states that its check reported", capacity);
        Codes page = pages.getLast();
        page.add(codes, index);
        if (page.size() == PAGE_STATES) {
            page.trim();
            reserve(page.bytes());
            pages.add(new Codes());
        }
        slots[slot] = (long) hash << Integer.SIZE | (size + 1);
        return size++;
    }

    private boolean holds(long entry, Codes codes, int index, int hash) {
        int number = numberIn(entry);
        return (int) (entry >>> Integer.SIZE) == hash
                && entry != 0
                && pages.get(number / PAGE_STATES).same(number % PAGE_STATES, codes, index);
    }

    private static int numberIn(long entry) {
        return (int) entry - 1;
    }

    private int home(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> Integer.SIZE);
    }

    private void reserve(long bytes) {
        memory.reserve(bytes);
        reservedBytes += bytes;
    }
}
