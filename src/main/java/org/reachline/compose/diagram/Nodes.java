package org.reachline.compose.diagram;

import java.util.Arrays;
import org.reachline.task.NoVerdictException;

/**
 * The nodes of all diagrams, each stored once. A node is an offset into one array, which holds its number of edges and
 * then a value and a child for each, by ascending value. No level is skipped, so equal sets are the same node.
 */
final class Nodes {
    private static final int INITIAL_CELLS = 1 << 12;
    private static final int MAX_CELLS = 1 << 30;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private final Meter meter;
    private int[] cells;
    private int used = Forest.UNIT + 1;
    /** Open addressing; an entry is a hash above a node. */
    private long[] table = new long[INITIAL_CELLS / 4];

    private int count;

    Nodes(Meter meter) {
        this.meter = meter;
        cells = meter.resize(new int[0], INITIAL_CELLS);
        meter.allocate((long) Long.BYTES * table.length);
    }

    /** Returns the position of a node's first edge; the next lies two further. */
    static int first(int node) {
        return node + 1;
    }

    int end(int node) {
        return node + 1 + 2 * cells[node];
    }

    int width(int node) {
        return cells[node];
    }

    int value(int edge) {
        return cells[edge];
    }

    int child(int edge) {
        return cells[edge + 1];
    }

    int childAt(int node, int value) {
        int low = 0;
        int high = cells[node] - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int edge = first(node) + 2 * middle;
            if (cells[edge] == value) {
                return cells[edge + 1];
            } else if (cells[edge] < value) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return Forest.EMPTY;
    }

    /** Returns the node with these pairs of a value and a child that is not empty. */
    int make(int[] edges, int from, int to) {
        if (from == to) {
            return Forest.EMPTY;
        }
        long mixed = 0;
        for (int edge = from; edge < to; edge += 2) {
            mixed = Long.rotateLeft(mixed, 23) + (((long) edges[edge] << 32) + edges[edge + 1]) * MIXER;
        }
        int hash = (int) (((mixed ^ (mixed >>> 29)) * MIXER) >>> 32);
        int mask = table.length - 1;
        int slot = hash & mask;
        for (long entry = table[slot]; entry != 0; entry = table[slot]) {
            int node = (int) entry;
            if ((int) (entry >>> 32) == hash && hasEdges(node, edges, from, to)) {
                return node;
            }
            slot = (slot + 1) & mask;
        }
        int node = append(edges, from, to);
        table[slot] = (long) hash << 32 | node;
        if (++count > table.length / 2) {
            growTable();
        }
        return node;
    }

    boolean hasEdges(int node, int[] edges, int from, int to) {
        return Arrays.equals(cells, first(node), end(node), edges, from, to);
    }

    /** Overwrites a node with its number in another store, for the rest of a collection. */
    void forward(int node, int successor) {
        cells[node] = -successor;
    }

    long usedBytes() {
        return (long) Integer.BYTES * used + 2L * Long.BYTES * count;
    }

    void free() {
        meter.free((long) Integer.BYTES * cells.length + (long) Long.BYTES * table.length);
    }

    private int append(int[] edges, int from, int to) {
        while (used + 1 + to - from > cells.length) {
            if (cells.length >= MAX_CELLS) {
                throw new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "the composed sets grow too large");
            }
            cells = meter.resize(cells, 2 * cells.length);
        }
        int node = used;
        cells[node] = (to - from) / 2;
        System.arraycopy(edges, from, cells, first(node), to - from);
        used = end(node);
        return node;
    }

    private void growTable() {
        long[] old = table;
        meter.allocate(2L * Long.BYTES * old.length);
        table = new long[2 * old.length];
        int mask = table.length - 1;
        for (long entry : old) {
            if (entry != 0) {
                meter.upkeep(1);
                int slot = (int) (entry >>> 32) & mask;
                while (table[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                table[slot] = entry;
            }
        }
        meter.free((long) Long.BYTES * old.length);
    }
}
