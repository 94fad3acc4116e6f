package org.reachline.compose.diagram;

import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Follows relations from one vector at a time, choosing at random. */
public final class Sampler {
    /** A relation can have more paths than could be listed; the choice is then among those found first. */
    private static final int MAX_ARCS = 20_000;

    private final Meter meter;
    private final SplittableRandom random;
    private int[] source = new int[0];
    private int[] current = new int[0];
    private int @Nullable [] chosen;
    private int paths;
    private int arcs;

    public Sampler(Meter meter, SplittableRandom random) {
        this.meter = meter;
        this.random = random;
    }

    /** Returns one of the vectors that the relation pairs this one with, if it finds any. */
    public Optional<int[]> next(int[] vector, Relation relation) {
        source = vector;
        current = vector.clone();
        chosen = null;
        paths = 0;
        arcs = 0;
        visit(relation, 0);
        meter.spend(1 + arcs);
        return Optional.ofNullable(chosen);
    }

    private void visit(Relation relation, int level) {
        if (relation == Relation.IDENTITY) {
            if (random.nextInt(++paths) == 0) {
                chosen = current.clone();
            }
            return;
        }
        for (Arc arc = relation.arcs(source[level]); arc != Arc.END && arcs < MAX_ARCS; arc = arc.next) {
            arcs++;
            current[level] = arc.target;
            visit(arc.below, level + 1);
        }
        current[level] = source[level];
    }
}
