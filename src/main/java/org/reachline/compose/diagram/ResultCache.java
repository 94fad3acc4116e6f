package org.reachline.compose.diagram;

import java.util.Arrays;

/**
 * Remembers results of operations on nodes. A newer result may push out an older one.
 *
 * <p>Nine in ten results that are asked for again were used a moment ago. Those are in a table that fits the processor's cache.
 * The large table behind it is written in batches, whose trips to memory overlap, and read only if the {@link Nodes stamp} is there.
 * In both, an entry has two words: the operation and its first node; then a second node and a result, or one long result.
 */
final class ResultCache {
    static final int MISSING = -1;

    private static final int RECENT_BITS = 13;
    private static final int INITIAL_BITS = 12;
    private static final int USUAL_MAX_BITS = 21;
    private static final int LARGEST_BITS = 24;
    private static final int BATCH = 64;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private final Meter meter;
    private final Nodes nodes;
    private final long[] recent = new long[2 << RECENT_BITS];
    private final long[] batch = new long[2 * BATCH];
    private final int[] batchHashes = new int[BATCH];
    private long[] entries = new long[2 << INITIAL_BITS];
    private int shift = Integer.SIZE - INITIAL_BITS;
    private int maxBits = USUAL_MAX_BITS;
    private int batchSize;
    private int operations;
    private int insertions;

    ResultCache(Meter meter, Nodes nodes) {
        this.meter = meter;
        this.nodes = nodes;
        meter.allocate((long) Long.BYTES * (entries.length + recent.length));
    }

    /** Lets the large table grow eight times as far. */
    void allowLargest() {
        maxBits = LARGEST_BITS;
    }

    /** Returns the first of some operation numbers that have never been used. */
    int newOperations(int count) {
        operations = Math.addExact(operations, count);
        return operations - count + 1;
    }

    /** Looks up an operation on one node. */
    int get(int operation, int node) {
        return (int) getLong(operation, node);
    }

    int put(int operation, int node, int result) {
        putLong(operation, node, result);
        return result;
    }

    /** Looks up an operation on two nodes. */
    int get(int operation, int node, int other) {
        long key = key(operation, node);
        int hash = hash(key + other * MIXER);
        int slot = recentSlot(hash);
        long rest = recent[slot] == key ? recent[slot + 1] : recall(key, hash, Math.max(node, other));
        return (int) (rest >>> Integer.SIZE) == other ? (int) rest : MISSING;
    }

    int put(int operation, int node, int other, int result) {
        long key = key(operation, node);
        store(key, hash(key + other * MIXER), Math.max(node, other), (long) other << Integer.SIZE | result);
        return result;
    }

    /** Looks up an operation on one node whose result is a long. */
    long getLong(int operation, int node) {
        return find(key(operation, node), node);
    }

    void putLong(int operation, int node, long result) {
        long key = key(operation, node);
        store(key, hash(key), node, result);
    }

    /** Looks up the one operation on two nodes whose result is a long. Its keys are negative, unlike all others. */
    long getPair(int node, int other) {
        return find(key(~other, node), Math.max(node, other));
    }

    void putPair(int node, int other, long result) {
        long key = key(~other, node);
        store(key, hash(key), Math.max(node, other), result);
    }

    void clear() {
        Arrays.fill(entries, 0);
        Arrays.fill(recent, 0);
        batchSize = 0;
        insertions = 0;
    }

    private long find(long key, int newest) {
        int hash = hash(key);
        int slot = recentSlot(hash);
        return recent[slot] == key ? recent[slot + 1] : recall(key, hash, newest);
    }

    private long recall(long key, int hash, int newest) {
        int slot = 2 * (hash >>> shift);
        if (!nodes.hasStamp(newest, hash) || entries[slot] != key) {
            return MISSING;
        }
        makeRecent(key, hash, entries[slot + 1]);
        return entries[slot + 1];
    }

    private void store(long key, int hash, int newest, long rest) {
        makeRecent(key, hash, rest);
        nodes.stamp(newest, hash);
        batch[2 * batchSize] = key;
        batch[2 * batchSize + 1] = rest;
        batchHashes[batchSize++] = hash;
        if (batchSize == BATCH) {
            flush();
        }
    }

    private void makeRecent(long key, int hash, long rest) {
        int slot = recentSlot(hash);
        recent[slot] = key;
        recent[slot + 1] = rest;
    }

    private void flush() {
        for (int index = 0; index < BATCH; index++) {
            int slot = 2 * (batchHashes[index] >>> shift);
            entries[slot] = batch[2 * index];
            entries[slot + 1] = batch[2 * index + 1];
        }
        batchSize = 0;
        insertions += BATCH;
        if (insertions > entries.length / 2) {
            grow();
        }
    }

    /** Slots come from the top bits of a hash, so an entry belongs in one of two neighbours and is copied to both. */
    private void grow() {
        insertions = 0;
        long bytes = 2L * Long.BYTES * entries.length;
        if (Integer.SIZE - shift < maxBits && 4 * bytes < meter.headroom()) {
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
        return (long) operation << Integer.SIZE | node;
    }

    private static int hash(long key) {
        long mixed = key * MIXER;
        return (int) (((mixed ^ (mixed >>> Integer.SIZE)) * MIXER) >>> Integer.SIZE);
    }

    private static int recentSlot(int hash) {
        return 2 * (hash >>> (Integer.SIZE - RECENT_BITS));
    }
}
