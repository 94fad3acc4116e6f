package org.reachline.compose.diagram;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Follows relations from one vector at a time. */
public final class VectorSuccessors {
    /** A relation can have more paths than could be listed; only those found first are then given. */
    private static final int MAX_ARCS = 20_000;

    private final Meter meter;
    private int arcs;
    private boolean stopped;

    public VectorSuccessors(Meter meter) {
        this.meter = meter;
    }

    /** Gives each vector that the relation pairs this one with, in an array of its own, until the action says false. */
    public void forEach(int[] vector, Relation relation, Predicate<int[]> action) {
        arcs = 0;
        stopped = false;
        visit(vector.clone(), relation, 0, action);
        meter.spend(1 + arcs);
    }

    /** Returns one of the vectors that the relation pairs this one with. */
    public Optional<int[]> any(int[] vector, Relation relation) {
        List<int[]> all = new ArrayList<>(1);
        forEach(vector, relation, next -> !all.add(next));
        return all.isEmpty() ? Optional.empty() : Optional.of(all.getFirst());
    }

    private void visit(int[] vector, Relation relation, int level, Predicate<int[]> action) {
        if (relation == Relation.IDENTITY) {
            stopped = !action.test(vector.clone());
            return;
        }
        int source = vector[level];
        for (Arc arc = relation.arcs(source); arc != Arc.END && arcs < MAX_ARCS && !stopped; arc = arc.next) {
            arcs++;
            vector[level] = arc.target;
            visit(vector, arc.below, level + 1, action);
        }
        vector[level] = source;
    }
}
