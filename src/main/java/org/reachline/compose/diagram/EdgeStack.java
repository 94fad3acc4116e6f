package org.reachline.compose.diagram;

/** Room for the edges of the nodes that a recursion is making, each in the order of its values. */
final class EdgeStack {
    private final Meter meter;
    private long[] edges = new long[0];
    private int size;

    EdgeStack(Meter meter) {
        this.meter = meter;
    }

    /** Sets aside room for the edges of one more node, and returns where it starts. */
    int push(int width) {
        int base = size;
        size += width;
        if (size > edges.length) {
            edges = meter.resize(edges, 2 * size);
        }
        return base;
    }

    /** Frees all room from {@code base} on. */
    void drop(int base) {
        size = base;
    }

    void put(int at, long edge) {
        edges[at] = edge;
    }

    /** Makes the node of the edges from {@code base} up to {@code top}. */
    int node(int base, int top, Nodes nodes) {
        return nodes.make(edges, base, top);
    }

    /** Makes the node of a builder's edges, and empties the builder. */
    int drain(NodeBuilder builder, Nodes nodes, int likely) {
        int base = push(builder.width());
        drop(base);
        int top = builder.drainTo(edges, base);
        return nodes.hasEdges(likely, edges, base, top) ? likely : node(base, top, nodes);
    }
}
