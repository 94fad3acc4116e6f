package org.reachline.export;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.reachline.task.MemoryPool;

/** Numbers packed states from 0, in the order they are first seen. One thread uses it at a time. */
final class StateNumbers implements AutoCloseable {
    private static final int PAGE_BITS = 16;
    private static final int PAGE_STATES = 1 << PAGE_BITS;

    private final MemoryPool memory;
    private final List<Page> pages = new ArrayList<>();
    /** A slot holds a state's hash above its number plus one, or 0 when free. */
    private final long[] slots;

    private final int capacity;
    private long reservedBytes;
    private int size;

    StateNumbers(int capacity, MemoryPool memory) {
        this.capacity = capacity;
        this.memory = memory;
        int slotCount = Math.toIntExact(capacity * 4L / 3 + 2);
        reserve((long) slotCount * Long.BYTES + (long) capacity * Integer.BYTES);
        slots = new long[slotCount];
    }

    int size() {
        return size;
    }

    /** Returns the number of a state, a new one if it was not seen before. */
    int number(byte[] code, int hash) {
        int slot = (int) ((Integer.toUnsignedLong(hash) * slots.length) >>> Integer.SIZE);
        for (; slots[slot] != 0; slot = slot + 1 == slots.length ? 0 : slot + 1) {
            int number = (int) slots[slot] - 1;
            if ((int) (slots[slot] >>> Integer.SIZE) == hash && pageOf(number).holds(number % PAGE_STATES, code)) {
                return number;
            }
        }
        checkState(size < capacity, "the graph has more than the %s states that its check reported", capacity);
        if (size % PAGE_STATES == 0) {
            pages.add(new Page());
        }
        pageOf(size).append(size % PAGE_STATES, code);
        slots[slot] = (long) hash << Integer.SIZE | (size + 1);
        return size++;
    }

    byte[] code(int number) {
        return pageOf(number).copy(number % PAGE_STATES);
    }

    @Override
    public void close() {
        memory.release(reservedBytes);
    }

    private Page pageOf(int number) {
        return pages.get(number >>> PAGE_BITS);
    }

    private void reserve(long bytes) {
        memory.reserve(bytes);
        reservedBytes += bytes;
    }

    private final class Page {
        private final int[] starts = new int[PAGE_STATES + 1];
        private byte[] bytes = new byte[0];

        void append(int index, byte[] code) {
            int end = Math.addExact(starts[index], code.length);
            if (end > bytes.length) {
                int length = Math.addExact(end, end / 4);
                reserve(length - bytes.length);
                bytes = Arrays.copyOf(bytes, length);
            }
            System.arraycopy(code, 0, bytes, starts[index], code.length);
            starts[index + 1] = end;
        }

        boolean holds(int index, byte[] code) {
            return Arrays.equals(bytes, starts[index], starts[index + 1], code, 0, code.length);
        }

        byte[] copy(int index) {
            return Arrays.copyOfRange(bytes, starts[index], starts[index + 1]);
        }
    }
}
