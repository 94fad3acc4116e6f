package org.reachline.compose.diagram;

/** Room for the edges of the nodes that a recursion is making, each in the order of its values. */
final class EdgeStack {
    private final Meter meter;
    private int[] cells = new int[0];
    private int size;

    EdgeStack(Meter meter) {
        this.meter = meter;
    }

    /** Sets aside room for the edges of one more node, and returns where it starts. */
    int push(int edges) {
        int base = size;
        size += 2 * edges;
        if (size > cells.length) {
            cells = meter.resize(cells, 2 * size);
        }
        return base;
    }

    /** Frees all room from {@code base} on. */
    void drop(int base) {
        size = base;
    }

    /** Writes an edge at {@code top}, and returns where the next one goes. */
    int put(int top, int value, int child) {
        cells[top] = value;
        cells[top + 1] = child;
        return top + 2;
    }

    /** Makes the node of the edges from {@code base} up to {@code top}, and frees its room. */
    int pop(int base, int top, Nodes nodes) {
        size = base;
        return nodes.make(cells, base, top);
    }

    /** Frees the room of the edges from {@code base} up to {@code top} if they are exactly this node's. */
    boolean popIfEqual(int base, int top, Nodes nodes, int node) {
        boolean equal = nodes.hasEdges(node, cells, base, top);
        if (equal) {
            size = base;
        }
        return equal;
    }

    /** Makes the node of a builder's edges, and empties the builder. */
    int drain(NodeBuilder builder, Nodes nodes) {
        int base = push(builder.width());
        return pop(base, builder.drainTo(cells, base), nodes);
    }
}
