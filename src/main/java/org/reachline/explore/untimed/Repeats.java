package org.reachline.explore.untimed;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.Rereading;
import org.reachline.explore.untimed.table.StateWidths;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.symbolic.KeyTable;

/**
 * Finds the waiting states of a queue that it also has earlier, because their search had forgotten them. It holds as many
 * waiting states as fit the memory, and reads the queue up to them. One thread uses it.
 */
final class Repeats implements AutoCloseable {
    private static final int STATES_PER_SLICE = 1 << 12;
    private static final long MOST_TABLE_BYTES = 1L << 30;

    private final StateFiles queue;
    private final StateWidths shape;
    private final MemoryAccount memory;
    private final Rereading rereading = new Rereading();
    private final long[] slice;
    private final int[] key;

    /** Has a bit for each position from {@code origin} on. */
    private BitSet repeated = new BitSet();

    private long origin;

    /** Gives each held state's position after {@code heldStart}, plus 1. It is null between passes. */
    private @Nullable KeyTable held;

    // Positions in the queue.
    private long heldStart;
    private long heldEnd;
    private long compared;
    private long end;

    Repeats(StateFiles queue, StateWidths shape, MemoryPool pool) {
        this.queue = queue;
        this.shape = shape;
        memory = new MemoryAccount(pool);
        slice = new long[STATES_PER_SLICE * shape.words()];
        key = new int[2 * shape.words()];
    }

    /** Begins on the states that wait from a position on. Those that were added since the last call are distinct. */
    void begin(long firstWaiting) {
        repeated = repeated.get((int) Math.min(firstWaiting - origin, repeated.length()), repeated.length());
        origin = firstWaiting;
        heldEnd = Math.max(end, firstWaiting);
        end = queue.size();
        if (end - origin > Integer.MAX_VALUE) {
            throw MemoryAccount.full();
        }
    }

    /** Whether a waiting state is known to be in the queue earlier too. */
    boolean isRepeat(long position) {
        return position < end && repeated.get((int) (position - origin));
    }

    /** Does some of the work, unless none is left, and returns whether it has. Memory is held only until then. */
    boolean advance() {
        if (held != null) {
            compare(held);
        } else if (heldEnd < end) {
            rereading.beginPass();
            hold();
        } else {
            return false;
        }
        return true;
    }

    /** Makes a table of full size at once, since growing would need the room twice. */
    private void hold() {
        heldStart = heldEnd;
        compared = 0;
        KeyTable table = new KeyTable(key.length, HashCommon.mix(heldStart + 1), memory);
        long bytesPerState = 3L * (key.length + 1) * Integer.BYTES;
        long fitting = Math.min(memory.roomBytes(), MOST_TABLE_BYTES) / bytesPerState;
        int room = (int) Math.min(end - heldStart, Math.max(1, fitting));
        table.reserve(room);
        while (heldEnd - heldStart < room) {
            int count = queue.read(heldEnd, (int) Math.min(STATES_PER_SLICE, room - (heldEnd - heldStart)), slice);
            for (int index = 0; index < count; index++) {
                table.add(find(table, index), key, 0, (int) (++heldEnd - heldStart));
            }
        }
        held = table;
    }

    private void compare(KeyTable table) {
        if (compared == heldStart) {
            held = null;
            memory.close();
            return;
        }
        int count = queue.read(compared, (int) Math.min(STATES_PER_SLICE, heldStart - compared), slice);
        for (int index = 0; index < count; index++) {
            int found = table.value(find(table, index));
            if (found != 0) {
                repeated.set((int) (heldStart + found - 1 - origin));
            }
        }
        rereading.read(count);
        compared += count;
    }

    /** Returns the slot of a state of the slice, and leaves it in the key without its hint. */
    private int find(KeyTable table, int index) {
        for (int word = 0; word < shape.words(); word++) {
            long bits = slice[index * shape.words() + word] >>> (word == 0 ? shape.hintBits() : 0);
            key[2 * word] = (int) bits;
            key[2 * word + 1] = (int) (bits >>> Integer.SIZE);
        }
        return table.find(key, 0);
    }

    @Override
    public void close() {
        memory.close();
    }
}
