package org.reachline.compose.diagram;

/** An edge is a long, with its value above its child. So edges sort by value. */
final class Edges {
    private Edges() {}

    static long of(int value, int child) {
        return (long) value << Integer.SIZE | child;
    }

    static int value(long edge) {
        return (int) (edge >>> Integer.SIZE);
    }

    static int child(long edge) {
        return (int) edge;
    }
}
