package org.reachline.compose.diagram;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A relation between the vectors that start at one level. Its arcs for a value are worked out when first asked for,
 * and again each time if they are too many to keep.
 * Each path of arcs down to {@link #IDENTITY} is one pair of the relation, and counts as one.
 */
public final class Relation {
    /** The numbers that a relation needs in the result cache, as offsets from {@link #operations}. */
    static final int IMAGE = 0;

    static final int SOURCES = 1;
    static final int COUNT = 2;
    static final int PAIRS_NONE = 3;
    static final int OPERATIONS = 4;

    private static final @Nullable Arc[] NOTHING_KNOWN = {};

    /** Leaves the rest of a vector as it is. */
    public static final Relation IDENTITY = new Relation(0, value -> Arc.to(value, Relation.IDENTITY), _ -> false);

    final int operations;
    private final IntFunction<Arc> rule;
    private final Predicate<Arc> worthKeeping;
    private @Nullable Arc[] known = NOTHING_KNOWN;

    Relation(int operations, IntFunction<Arc> rule, Predicate<Arc> worthKeeping) {
        this.worthKeeping = worthKeeping;
        this.operations = operations;
        this.rule = rule;
    }

    Arc arcs(int value) {
        Arc arcs = value < known.length ? known[value] : null;
        return arcs != null ? arcs : learn(value);
    }

    private Arc learn(int value) {
        checkState(this != IDENTITY, "the identity is shared between threads and has no arcs");
        if (value >= known.length) {
            known = Arrays.copyOf(known, value + value / 2 + 2);
        }
        Arc arcs = rule.apply(value);
        if (worthKeeping.test(arcs)) {
            known[value] = arcs;
        }
        return arcs;
    }
}
