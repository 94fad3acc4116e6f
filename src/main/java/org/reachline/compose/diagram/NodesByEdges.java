package org.reachline.compose.diagram;

import java.util.Arrays;

/**
 * Finds a node by its edges. The table of all nodes is far larger than a processor's cache, so new nodes enter it in batches,
 * whose trips to memory overlap. Until then a small table has them, along with the nodes that were found lately.
 */
final class NodesByEdges {
    private static final int INITIAL_SLOTS = 1 << 10;
    private static final int RECENT_SLOTS = 1 << 13;
    private static final int BATCH = 64;

    private final Nodes nodes;
    private final Meter meter;

    /** An entry is a hash above a node. This table has open addressing. */
    private long[] table = new long[INITIAL_SLOTS];

    private final long[] recent = new long[RECENT_SLOTS];
    private final long[] batch = new long[BATCH];
    private int batchSize;
    private int count;

    NodesByEdges(Nodes nodes, Meter meter) {
        this.nodes = nodes;
        this.meter = meter;
        meter.allocate((long) Long.BYTES * (table.length + recent.length));
    }

    int count() {
        return count;
    }

    /** Returns the node with these edges, or the empty set. */
    int find(int hash, long[] edges, int from, int to) {
        long likely = recent[hash & (RECENT_SLOTS - 1)];
        if (holds(likely, hash, edges, from, to)) {
            return (int) likely;
        }
        int mask = table.length - 1;
        for (int slot = hash & mask; table[slot] != 0; slot = (slot + 1) & mask) {
            long entry = table[slot];
            if (holds(entry, hash, edges, from, to)) {
                makeRecent(entry);
                return (int) entry;
            }
        }
        return Forest.EMPTY;
    }

    /** Takes a node that is newer than all others. */
    void add(int hash, int node) {
        long entry = (long) hash << Integer.SIZE | node;
        makeRecent(entry);
        count++;
        batch[batchSize++] = entry;
        if (batchSize == BATCH) {
            flush();
        }
    }

    void clear() {
        Arrays.fill(table, 0);
        Arrays.fill(recent, 0);
        batchSize = 0;
        count = 0;
    }

    private boolean holds(long entry, int hash, long[] edges, int from, int to) {
        return hashOf(entry) == hash && nodes.hasEdges((int) entry, edges, from, to);
    }

    private void makeRecent(long entry) {
        int slot = hashOf(entry) & (RECENT_SLOTS - 1);
        if (batchSize > 0 && (int) recent[slot] >= (int) batch[0]) {
            flush();
        }
        recent[slot] = entry;
    }

    private void flush() {
        if (count > table.length / 8 * 5) {
            grow();
        }
        // No branch depends on these reads, so the processor makes them all at once.
        long touched = 0;
        for (int index = 0; index < batchSize; index++) {
            touched |= table[hashOf(batch[index]) & (table.length - 1)];
        }
        for (int index = 0; index < batchSize; index++) {
            if (touched == 0 && index == 0) {
                table[hashOf(batch[0]) & (table.length - 1)] = batch[0];
            } else {
                insert(batch[index]);
            }
        }
        batchSize = 0;
    }

    private void grow() {
        long[] old = table;
        meter.allocate(2L * Long.BYTES * old.length);
        table = new long[2 * old.length];
        for (long entry : old) {
            if (entry != 0) {
                meter.upkeep(1);
                insert(entry);
            }
        }
        meter.free((long) Long.BYTES * old.length);
    }

    private void insert(long entry) {
        int mask = table.length - 1;
        int slot = hashOf(entry) & mask;
        while (table[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        table[slot] = entry;
    }

    private static int hashOf(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
