package org.reachline.compose.diagram;

import java.util.Arrays;
import org.reachline.platform.failure.NoVerdictException;

/**
 * The nodes of all diagrams, each stored once. A node is an offset into the {@link Cells}, which hold its number of edges and
 * then a value and a child for each, by ascending value. No level is skipped, so equal sets are the same node.
 * A node lies after its children.
 */
final class Nodes {
    private static final int INITIAL_SLOTS = 1 << 10;
    private static final int MAX_CELLS = 1 << 30;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private final Meter meter;
    private final Cells cells;
    private int used = Forest.UNIT + 1;
    /** Open addressing; an entry is a hash above a node. */
    private long[] table = new long[INITIAL_SLOTS];

    private int count;

    Nodes(Meter meter) {
        this.meter = meter;
        cells = new Cells(meter);
        meter.allocate((long) Long.BYTES * table.length);
    }

    /** Returns the position of a node's first edge; the next lies two further. */
    static int first(int node) {
        return node + 1;
    }

    int end(int node) {
        return node + 1 + 2 * cells.get(node);
    }

    int width(int node) {
        return cells.get(node);
    }

    int value(int edge) {
        return cells.get(edge);
    }

    int child(int edge) {
        return cells.get(edge + 1);
    }

    int childAt(int node, int value) {
        int low = 0;
        int high = cells.get(node) - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int edge = first(node) + 2 * middle;
            if (cells.get(edge) == value) {
                return cells.get(edge + 1);
            } else if (cells.get(edge) < value) {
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
        int hash = hash(edges, from, to);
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
        if (++count > table.length / 8 * 5) {
            growTable();
        }
        return node;
    }

    boolean hasEdges(int node, int[] edges, int from, int to) {
        return 2 * width(node) == to - from && cells.matches(first(node), edges, from, to);
    }

    /** Returns an empty list of the nodes that are to survive a collection. */
    Survivors newSurvivors() {
        return new Survivors(this, used, meter);
    }

    /** Drops all other nodes, and moves these to their new offsets. */
    void compact(Survivors survivors) {
        Arrays.fill(table, 0);
        used = Forest.UNIT + 1;
        count = 0;
        int[] edges = {};
        for (int node = survivors.next(used); node >= 0; ) {
            int length = 2 * width(node);
            meter.upkeep(length / 2);
            edges = edges.length < length ? new int[2 * length] : edges;
            for (int index = 0; index < length; index += 2) {
                edges[index] = value(first(node) + index);
                edges[index + 1] = survivors.offsetOf(child(first(node) + index));
            }
            insert((long) hash(edges, 0, length) << 32 | append(edges, 0, length));
            count++;
            node = survivors.next(first(node) + length);
        }
        cells.shrinkTo(used);
    }

    long usedBytes() {
        return (long) Integer.BYTES * used + 2L * Long.BYTES * count;
    }

    private static int hash(int[] edges, int from, int to) {
        long mixed = 0;
        for (int edge = from; edge < to; edge += 2) {
            mixed = Long.rotateLeft(mixed, 23) + (((long) edges[edge] << 32) + edges[edge + 1]) * MIXER;
        }
        return (int) (((mixed ^ (mixed >>> 29)) * MIXER) >>> 32);
    }

    private int append(int[] edges, int from, int to) {
        int node = used;
        used += 1 + to - from;
        if (used > MAX_CELLS) {
            throw new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "the composed sets grow too large");
        }
        cells.growTo(used);
        cells.set(node, (to - from) / 2);
        cells.write(first(node), edges, from, to);
        return node;
    }

    private void growTable() {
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
        int slot = (int) (entry >>> 32) & mask;
        while (table[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        table[slot] = entry;
    }
}
