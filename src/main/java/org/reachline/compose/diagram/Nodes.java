package org.reachline.compose.diagram;

import org.reachline.platform.failure.NoVerdictException;

/**
 * The nodes of all diagrams, each stored once. A node is an offset into the {@link NodePages}, which hold its header and then its
 * {@link Edges}, by ascending value. No level is skipped, so equal sets are the same node. A node lies after its children.
 *
 * <p>Most look-ups in the large tables would find nothing, after a trip to memory. So whatever enters such a table leaves a
 * <em>stamp</em> on the newest node that it mentions: two bits of the header, chosen by its hash. Without the stamp, it is not there.
 */
final class Nodes {
    private static final int MAX_WORDS = 1 << 30;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    /** The low bits of a header hold the number of edges, and the others the stamps. */
    private static final int WIDTH_BITS = 19;

    private static final int STAMP_BITS = Long.SIZE - WIDTH_BITS;

    private final Meter meter;
    private final NodePages pages;
    private final NodesByEdges index;
    private int used = Forest.UNIT + 1;

    Nodes(Meter meter) {
        this.meter = meter;
        pages = new NodePages(meter);
        index = new NodesByEdges(this, meter);
    }

    /** Returns an array that has a node's edges from {@link #first} to {@link #end}, until the forest is tidied. */
    long[] page(int node) {
        return pages.pageOf(node);
    }

    static int first(int node) {
        return NodePages.startOf(node) + 1;
    }

    static int end(long[] page, int node) {
        return first(node) + ((int) page[NodePages.startOf(node)] & ((1 << WIDTH_BITS) - 1));
    }

    int width(int node) {
        return end(page(node), node) - first(node);
    }

    int value(int node, int edgeNumber) {
        return Edges.value(page(node)[first(node) + edgeNumber]);
    }

    int child(int node, int edgeNumber) {
        return Edges.child(page(node)[first(node) + edgeNumber]);
    }

    int childAt(int node, int value) {
        long[] page = page(node);
        int low = first(node);
        int high = end(page, node) - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            if (Edges.value(page[middle]) == value) {
                return Edges.child(page[middle]);
            } else if (Edges.value(page[middle]) < value) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return Forest.EMPTY;
    }

    boolean hasStamp(int node, int hash) {
        return (~page(node)[NodePages.startOf(node)] & stampOf(hash)) == 0;
    }

    void stamp(int node, int hash) {
        page(node)[NodePages.startOf(node)] |= stampOf(hash);
    }

    int make(int value, int child) {
        return make(new long[] {Edges.of(value, child)}, 0, 1);
    }

    /** Returns the node with these edges, none of whose children is empty. */
    int make(long[] edges, int from, int to) {
        return from == to ? Forest.EMPTY : make(edges, from, to, true);
    }

    boolean hasEdges(int node, long[] edges, int from, int to) {
        long[] page = page(node);
        int shift = first(node) - from;
        if (end(page, node) != to + shift) {
            return false;
        }
        // Most nodes have so few edges that Arrays.equals would spend its time on getting ready.
        for (int at = from; at < to; at++) {
            if (page[at + shift] != edges[at]) {
                return false;
            }
        }
        return true;
    }

    /** Returns an empty list of the nodes that are to survive a collection. */
    Survivors newSurvivors() {
        return new Survivors(this, used, meter);
    }

    /** Drops all other nodes, and moves these to their new offsets. Pages are kept for so many times their size. */
    void compact(Survivors survivors, int room) {
        index.clear();
        used = Forest.UNIT + 1;
        long[] edges = {};
        for (int node = survivors.next(used); node >= 0; ) {
            int width = width(node);
            meter.upkeep(width);
            edges = edges.length < width ? new long[2 * width] : edges;
            for (int number = 0; number < width; number++) {
                edges[number] = Edges.of(value(node, number), survivors.offsetOf(child(node, number)));
            }
            var _ = make(edges, 0, width, false);
            node = survivors.next(node + 1 + width);
        }
        pages.shrinkTo((long) used * room);
    }

    void freeEmptyPages() {
        pages.shrinkTo(used);
    }

    long usedBytes() {
        return (long) Long.BYTES * used + 2L * Long.BYTES * index.count();
    }

    private int make(long[] edges, int from, int to, boolean mayExist) {
        long mixed = 0;
        int newest = 0;
        for (int at = from; at < to; at++) {
            mixed = Long.rotateLeft(mixed, 23) + edges[at] * MIXER;
            newest = Math.max(newest, Edges.child(edges[at]));
        }
        int hash = (int) (((mixed ^ (mixed >>> 29)) * MIXER) >>> Integer.SIZE);
        int node = mayExist && hasStamp(newest, hash) ? index.find(hash, edges, from, to) : Forest.EMPTY;
        if (node == Forest.EMPTY) {
            node = append(edges, from, to);
            stamp(newest, hash);
            index.add(hash, node);
        }
        return node;
    }

    private int append(long[] edges, int from, int to) {
        int node = used;
        int width = to - from;
        if (node + width >= MAX_WORDS || width >= 1 << WIDTH_BITS) {
            throw new NoVerdictException(NoVerdictException.Reason.OVER_BUDGET, "the composed sets grow too large");
        }
        long[] page = pages.makeRoom(node, 1 + width);
        page[NodePages.startOf(node)] = width;
        System.arraycopy(edges, from, page, first(node), width);
        used += 1 + width;
        return node;
    }

    private static long stampOf(int hash) {
        return Long.MIN_VALUE >>> (((hash >>> 16) * STAMP_BITS) >>> 16)
                | Long.MIN_VALUE >>> (((hash & 0xFFFF) * STAMP_BITS) >>> 16);
    }
}
