package org.reachline.compose.diagram;

import java.util.List;

/** One thing that a relation may do with a value, and the head of a list of the others. */
public final class Arc {
    /** The empty list. */
    public static final Arc END = new Arc();

    final int target;
    final Relation below;
    final List<Integer> labels;
    final Arc next;
    boolean counted;

    /** Replaces the value by {@code target} and leaves the rest of the vector to {@code below}. */
    public Arc(int target, Relation below, List<Integer> labels, Arc next) {
        this.target = target;
        this.below = below;
        this.labels = labels;
        this.next = next;
    }

    private Arc() {
        target = 0;
        below = Relation.IDENTITY;
        labels = List.of();
        next = this;
    }

    /** Returns a list of one unlabelled arc. */
    public static Arc to(int target, Relation below) {
        return new Arc(target, below, List.of(), END);
    }
}
