package org.reachline.compose.diagram;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Follows relations from one vector at a time. */
public final class Successors {
    /** A relation can have more paths than could be listed; only those found first are then given. */
    private static final int MAX_ARCS = 20_000;

    private final Meter meter;
    private int arcs;

    public Successors(Meter meter) {
        this.meter = meter;
    }

    /** Gives each vector that the relation pairs this one with, in an array of its own. */
    public void forEach(int[] vector, Relation relation, Consumer<int[]> action) {
        arcs = 0;
        visit(vector.clone(), relation, 0, action);
        meter.spend(1 + arcs);
    }

    /** Returns one of the vectors that the relation pairs this one with. */
    public Optional<int[]> any(int[] vector, Relation relation) {
        List<int[]> all = new ArrayList<>(1);
        forEach(vector, relation, all::add);
        return all.isEmpty() ? Optional.empty() : Optional.of(all.getFirst());
    }

    private void visit(int[] vector, Relation relation, int level, Consumer<int[]> action) {
        if (relation == Relation.IDENTITY) {
            action.accept(vector.clone());
            return;
        }
        int source = vector[level];
        for (Arc arc = relation.arcs(source); arc != Arc.END && arcs < MAX_ARCS; arc = arc.next) {
            arcs++;
            vector[level] = arc.target;
            visit(vector, arc.below, level + 1, action);
        }
        vector[level] = source;
    }
}
