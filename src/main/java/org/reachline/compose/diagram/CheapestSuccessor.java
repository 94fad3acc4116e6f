package org.reachline.compose.diagram;

import java.util.function.IntBinaryOperator;

/**
 * Finds the successor of a vector that lowers a cost most, where the cost is a sum over levels. It reads only the levels that the
 * relation touches, so weighing a step of a large net takes no longer than weighing one of a small net. Not thread-safe.
 */
public final class CheapestSuccessor {
    private static final int NO_SUCCESSOR = Integer.MIN_VALUE;

    private final Meter meter;
    private final IntBinaryOperator cost;

    /** {@code cost} takes a level and a value. */
    public CheapestSuccessor(Meter meter, IntBinaryOperator cost) {
        this.meter = meter;
        this.cost = cost;
    }

    /** Returns by how much that successor lowers the cost, under a relation that starts at some level. It is not positive if none does. */
    public int gain(int[] vector, Relation relation, int level) {
        if (relation == Relation.IDENTITY) {
            return 0;
        }
        int most = NO_SUCCESSOR;
        for (Arc arc = relation.arcs(vector[level]); arc != Arc.END; arc = arc.next) {
            most = Math.max(most, gainBy(vector, arc, level));
        }
        return most;
    }

    /** Returns that successor, which must exist. */
    public int[] of(int[] vector, Relation relation, int top) {
        int[] next = vector.clone();
        Relation rest = relation;
        for (int level = top; rest != Relation.IDENTITY; level++) {
            Arc best = bestOf(vector, rest.arcs(vector[level]), level);
            next[level] = best.target;
            rest = best.below;
        }
        return next;
    }

    private Arc bestOf(int[] vector, Arc arcs, int level) {
        if (arcs.next == Arc.END) {
            return arcs;
        }
        Arc best = arcs;
        int most = NO_SUCCESSOR;
        for (Arc arc = arcs; arc != Arc.END; arc = arc.next) {
            int gain = gainBy(vector, arc, level);
            if (gain > most) {
                most = gain;
                best = arc;
            }
        }
        return best;
    }

    private int gainBy(int[] vector, Arc arc, int level) {
        meter.spend(1);
        int below = gain(vector, arc.below, level + 1);
        return below == NO_SUCCESSOR || arc.target == vector[level]
                ? below
                : below + cost.applyAsInt(level, vector[level]) - cost.applyAsInt(level, arc.target);
    }
}
