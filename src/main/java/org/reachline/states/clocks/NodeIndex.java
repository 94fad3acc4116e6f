package org.reachline.states.clocks;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Backoff;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.memory.MemoryAccount;

/**
 * The hash table of old nodes, in which {@link UniqueNodes} search. It is thread-safe once it is {@link #share shared}.
 *
 * <p>A slot is as in {@link HashSlots}, and its value is an address. A filled slot is negative, and never changes. When the
 * table grows, its free slots are {@link #FROZEN}. Whoever meets one helps to move the table, and then searches the new one.
 */
final class NodeIndex {
    static final long FROZEN = 1;

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int FEWEST_SLOTS = 1 << 8;

    /** Each thread may fill a slot before it has counted that, so the fullest table must have more free ones than there are threads. */
    private static final int FEWEST_SLOTS_IF_SHARED = 1 << 14;

    private static final int SLOTS_PER_CREDIT = 1 << 11;
    private static final int MOST_CREDIT = 1 << 10;
    private static final int SLOTS_MOVED_AT_ONCE = 1 << 14;

    volatile long[] slots;

    private final MemoryAccount memory;

    /** The filled slots, and those that threads may still fill on their credit. */
    private final AtomicInteger count = new AtomicInteger();

    private final ReentrantLock allocating = new ReentrantLock();
    private volatile @Nullable Growth growth;
    private boolean shared;

    /** A move into a larger table, with the slots that threads have taken on and those that they have moved. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Growth(long[] from, long[] to, AtomicInteger taken, AtomicInteger moved) {}

    NodeIndex(MemoryAccount memory) {
        this.memory = memory;
        slots = memory.newLongs(FEWEST_SLOTS);
    }

    /** No thread is searching. */
    void share(boolean wanted) {
        shared = wanted;
        while (shared && slots.length < FEWEST_SLOTS_IF_SHARED) {
            slots = HashSlots.doubled(slots, memory);
        }
    }

    /** Reads a slot, so that its node can be read too. */
    static long read(long[] table, int slot) {
        return (long) SLOT.getAcquire(table, slot);
    }

    /** Fills a slot that was free, and returns false if it no longer is. */
    boolean fill(long[] table, int slot, long content) {
        if (shared) {
            return SLOT.compareAndSet(table, slot, 0L, content);
        }
        table[slot] = content;
        return true;
    }

    /** Adds a node that a table lacks. That has room, and is not growing. */
    void add(long[] table, long content) {
        int slot = HashSlots.hashOf(content) & table.length - 1;
        while (table[slot] != 0 || !fill(table, slot, content)) {
            slot = slot + 1 & table.length - 1;
        }
    }

    /** Returns how many more slots the caller may fill before it must ask again. The table may grow first. */
    int takeCredit() {
        long[] table = slots;
        int credit = Math.clamp(table.length / SLOTS_PER_CREDIT, 1, MOST_CREDIT);
        int promised = count.addAndGet(credit);
        if (promised > table.length / 8 * 7) {
            allocating.lock();
            grow(table);
        } else if (promised > table.length / 3 * 2 && hasRoomToDouble() && allocating.tryLock()) {
            grow(table);
        }
        return credit;
    }

    /** Returns once the table has finished growing, if it is. */
    @SuppressWarnings("ReferenceEquality") // A later growth is another object.
    void helpToGrow() {
        Growth move = growth;
        if (move == null) {
            return;
        }
        long[] from = move.from();
        int step = Math.min(from.length, SLOTS_MOVED_AT_ONCE);
        for (int start;
                move.taken().get() < from.length && (start = move.taken().getAndAdd(step)) < from.length; ) {
            for (int slot = start; slot < start + step; slot++) {
                if (read(from, slot) != 0 || !fill(from, slot, FROZEN)) {
                    add(move.to(), read(from, slot));
                }
            }
            if (move.moved().addAndGet(step) == from.length) {
                slots = move.to();
                growth = null;
                memory.free(from);
            }
        }
        for (int tries = 0; growth == move; tries++) {
            Backoff.pause(tries);
        }
    }

    /** Makes it empty, for so many nodes that are about to be {@link #add added}. All credit is void. */
    void clear(int nodes, Crew crew) {
        int before = count.getAndSet(nodes);
        long roomy = Math.max(
                shared ? FEWEST_SLOTS_IF_SHARED : FEWEST_SLOTS,
                4L * Integer.highestOneBit(hasRoomToDouble() ? Math.max(before, 2 * nodes) : nodes));
        if (slots.length > roomy) {
            memory.free(slots);
            slots = memory.newLongs(roomy);
        } else {
            long[] table = slots;
            int step = Math.min(table.length, SLOTS_MOVED_AT_ONCE);
            crew.forEach(table.length / step, (_, part) -> Arrays.fill(table, part * step, (part + 1) * step, 0));
        }
    }

    /** The caller holds the lock. Other threads go on with the full table while the new one is being allocated. */
    @SuppressWarnings("ReferenceEquality") // A table that has grown is another array.
    private void grow(long[] full) {
        try {
            if (growth == null && slots == full) {
                growth = new Growth(full, memory.newLongs(2L * full.length), new AtomicInteger(), new AtomicInteger());
            }
        } finally {
            allocating.unlock();
        }
        helpToGrow();
    }

    private boolean hasRoomToDouble() {
        return memory.roomBytes() > 4L * slots.length * Long.BYTES;
    }
}
