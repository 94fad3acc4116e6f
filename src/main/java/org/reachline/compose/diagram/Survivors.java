package org.reachline.compose.diagram;

/**
 * The nodes that a collection keeps, and where each will lie once the gaps between them are closed. It has a bit for each
 * cell, so a node's new offset is the number of bits before it. Mark all roots, then {@link #seal} it, then ask.
 */
final class Survivors implements AutoCloseable {
    private final Nodes nodes;
    private final Meter meter;
    private final long[] bits;

    /** For each word, the number of bits before it. */
    private final int[] ranks;

    Survivors(Nodes nodes, int cells, Meter meter) {
        this.nodes = nodes;
        this.meter = meter;
        int words = cells / Long.SIZE + 1;
        meter.allocate((long) (Long.BYTES + Integer.BYTES) * words);
        bits = new long[words];
        ranks = new int[words];
        setBits(Forest.EMPTY, Forest.UNIT + 1);
    }

    void mark(int node) {
        if ((bits[node >>> 6] & 1L << node) == 0) {
            int width = nodes.width(node);
            meter.upkeep(width);
            setBits(node, node + 1 + width);
            for (int edge = 0; edge < width; edge++) {
                mark(nodes.child(node, edge));
            }
        }
    }

    void seal() {
        for (int word = 1; word < bits.length; word++) {
            ranks[word] = ranks[word - 1] + Long.bitCount(bits[word - 1]);
        }
    }

    int offsetOf(int node) {
        return ranks[node >>> 6] + Long.bitCount(bits[node >>> 6] & (1L << node) - 1);
    }

    /** Returns the first survivor from the start of some node on, or -1. */
    int next(int from) {
        int word = from >>> 6;
        long rest = bits[word] & -1L << from;
        while (rest == 0) {
            if (++word == bits.length) {
                return -1;
            }
            rest = bits[word];
        }
        return (word << 6) + Long.numberOfTrailingZeros(rest);
    }

    @Override
    public void close() {
        meter.free((long) (Long.BYTES + Integer.BYTES) * bits.length);
    }

    private void setBits(int from, int to) {
        for (int cell = from; cell < to; cell = (cell | 63) + 1) {
            bits[cell >>> 6] |= -1L << cell & (to > (cell | 63) ? -1L : (1L << to) - 1);
        }
    }
}
