package org.reachline.compose.diagram;

import java.util.Arrays;

/** Remembers recent results of operations on nodes. A newer result may push out an older one. */
final class ResultCache {
    static final int MISSING = -1;

    private static final int INITIAL_BITS = 12;
    private static final int MAX_BITS = 21;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private final Meter meter;
    /** Two words an entry: the operation and its first node; then a second node and a result, or one long result. */
    private long[] entries = new long[2 << INITIAL_BITS];

    private int shift = Long.SIZE - INITIAL_BITS;
    private int operations;
    private int insertions;

    ResultCache(Meter meter) {
        this.meter = meter;
        meter.allocate((long) Long.BYTES * entries.length);
    }

    /** Returns the first of some operation numbers that have never been used. */
    int newOperations(int count) {
        operations = Math.addExact(operations, count);
        return operations - count + 1;
    }

    int get(int operation, int node, int other) {
        long key = key(operation, node);
        int slot = slot(key, other);
        long rest = entries[slot + 1];
        return entries[slot] == key && (int) (rest >>> 32) == other ? (int) rest : MISSING;
    }

    int put(int operation, int node, int other, int result) {
        store(key(operation, node), other, (long) other << 32 | result);
        return result;
    }

    /** Looks up an operation on one node whose result is a long. */
    long getLong(int operation, int node) {
        long key = key(operation, node);
        int slot = slot(key, 0);
        return entries[slot] == key ? entries[slot + 1] : MISSING;
    }

    void putLong(int operation, int node, long result) {
        store(key(operation, node), 0, result);
    }

    /** Looks up the one operation on two nodes whose result is a long. Its keys are negative, unlike all others. */
    long getPair(int node, int other) {
        return getLong(~other, node);
    }

    void putPair(int node, int other, long result) {
        putLong(~other, node, result);
    }

    void clear() {
        Arrays.fill(entries, 0);
        insertions = 0;
    }

    private void store(long key, int other, long rest) {
        if (++insertions > entries.length / 2) {
            grow();
        }
        int slot = slot(key, other);
        entries[slot] = key;
        entries[slot + 1] = rest;
    }

    /** Slots come from the top bits of a hash, so an entry belongs in one of two neighbours and is copied to both. */
    private void grow() {
        insertions = 0;
        long bytes = 2L * Long.BYTES * entries.length;
        if (Long.SIZE - shift < MAX_BITS && 4 * bytes < meter.headroom()) {
            meter.allocate(bytes);
            long[] old = entries;
            entries = new long[2 * old.length];
            shift--;
            for (int slot = 0; slot < entries.length; slot += 2) {
                meter.upkeep(1);
                entries[slot] = old[slot / 4 * 2];
                entries[slot + 1] = old[slot / 4 * 2 + 1];
            }
            meter.free(bytes / 2);
        }
    }

    private static long key(int operation, int node) {
        return (long) operation << 32 | node;
    }

    private int slot(long key, int other) {
        long mixed = key * MIXER;
        return 2 * (int) ((((mixed ^ (mixed >>> 32)) + other) * MIXER) >>> shift);
    }
}
