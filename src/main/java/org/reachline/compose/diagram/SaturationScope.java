package org.reachline.compose.diagram;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The steps that a node is closed under: those that start at its level, and those from above that change no value on the
 * way to it. So a step that only tests a higher level is still saturated low down, wherever that test holds.
 */
final class SaturationScope {
    /** Holds no steps, on any level. It is shared between threads, and never changes. */
    static final SaturationScope NONE = new SaturationScope(0, List.of(), null, _ -> SaturationScope.NONE);

    /** Names the scope in the result cache. */
    final int number;

    /** The steps that change this level's value; null if there can be none. The others belong to the scopes below. */
    final @Nullable Relation moves;

    private final List<Relation> members;
    private final Function<List<Relation>, SaturationScope> nextLevel;
    private final Int2IntMap pairNumbers = new Int2IntOpenHashMap(1);
    private @Nullable SaturationScope[] below = {};

    /** {@code nextLevel} gives the scope of the next level down that inherits some relations. */
    SaturationScope(
            int number,
            List<Relation> members,
            @Nullable Relation moves,
            Function<List<Relation>, SaturationScope> nextLevel) {
        this.number = number;
        this.members = members;
        this.moves = moves;
        this.nextLevel = nextLevel;
    }

    /** Whether {@link #below} can answer without asking any relation about this value. */
    boolean knows(int value) {
        return moves == null || (value < below.length && below[value] != null);
    }

    boolean canMove(int value) {
        return moves != null && moves.arcs(value) != Arc.END;
    }

    /** Names the passage from a scope of the same level to this one in the result cache. */
    int numberAfter(SaturationScope source, ResultCache cache) {
        // Nothing is ever added on the way to NONE, so the source does not matter.
        if (source == this || this == NONE) {
            return number;
        }
        int pair = pairNumbers.get(source.number);
        if (pair == 0) {
            pair = cache.newOperations(1);
            pairNumbers.put(source.number, pair);
        }
        return pair;
    }

    /** Returns the scope of this value's child. */
    SaturationScope below(int value) {
        SaturationScope known = value < below.length ? below[value] : null;
        return known != null ? known : this == NONE ? this : learn(value);
    }

    private SaturationScope learn(int value) {
        List<Relation> inherited = new ArrayList<>();
        for (Relation member : members) {
            for (Arc arc = member.arcs(value); arc != Arc.END; arc = arc.next) {
                if (arc.target == value && arc.below != Relation.IDENTITY) {
                    inherited.add(arc.below);
                }
            }
        }
        if (value >= below.length) {
            below = Arrays.copyOf(below, value + value / 2 + 2);
        }
        SaturationScope scope = nextLevel.apply(inherited);
        below[value] = scope;
        return scope;
    }
}
