package org.reachline.shard.packed;

import org.reachline.task.MemoryAccount;
import org.reachline.task.MemoryPool;

/**
 * The part of a pool that one owner's visited sets may use. It is held apart from them, so that a set that has gone to
 * disk always has room to come back. One thread uses it.
 */
final class TableBudget implements AutoCloseable {
    /** Tables of this size would make too many partitions, so they may grow until the pool is empty. */
    private static final long LEAST_BYTES = 1 << 16;

    private static final int LEAST_PART_OF_POOL = 256;

    private final MemoryPool shared;
    private final MemoryAccount held;
    private final MemoryPool tables = new MemoryPool(Long.MAX_VALUE);

    TableBudget(MemoryPool shared) {
        this.shared = shared;
        held = new MemoryAccount(shared);
    }

    /** Returns the pool in which the tables count their bytes. */
    MemoryPool tables() {
        return tables;
    }

    long heldBytes() {
        return held.heldBytes();
    }

    /** Secures some bytes beyond what the tables use, unless memory is short, and returns whether it did. */
    boolean allow(long moreBytes) {
        long needed = tables.usedBytes() + moreBytes;
        long missing = needed - held.heldBytes();
        if (missing <= 0) {
            return true;
        }
        if (needed > Math.max(LEAST_BYTES, shared.limitBytes() / LEAST_PART_OF_POOL) && shared.isShortOf(missing)) {
            return false;
        }
        held.take(missing);
        return true;
    }

    /** Gives back what the tables do not use now. */
    void trim() {
        if (held.heldBytes() > tables.usedBytes()) {
            held.giveBack(held.heldBytes() - tables.usedBytes());
        }
    }

    @Override
    public void close() {
        held.close();
    }
}
