package org.reachline.compose.diagram;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The steps that a node is closed under: those that start at its level, and those from above that change no value on the
 * way to it. So a step that only tests a higher level is still saturated low down, wherever that test holds.
 */
final class SaturationScope {
    /** Holds no steps, on any level. It is shared between threads, and never changes. */
    static final SaturationScope NONE = new SaturationScope(List.of(), null, _ -> SaturationScope.NONE);

    private final List<Relation> members;
    private final @Nullable Relation changing;
    private final Function<List<Relation>, SaturationScope> nextLevel;
    private @Nullable SaturationScope[] below = {};
    private @Nullable ClosedImage moves;
    private @Nullable ClosedSources movesBack;

    /**
     * @param changing the steps that change this level's value; null if there can be none. The others belong to the scopes below.
     * @param nextLevel gives the scope of the next level down that inherits some relations
     */
    SaturationScope(
            List<Relation> members, @Nullable Relation changing, Function<List<Relation>, SaturationScope> nextLevel) {
        this.members = members;
        this.changing = changing;
        this.nextLevel = nextLevel;
    }

    void setMoves(ClosedImage moves, ClosedSources movesBack) {
        this.moves = moves;
        this.movesBack = movesBack;
    }

    /** Follows the steps that change this level's value back once, within a set. Returns whether the node grew. */
    boolean stepBack(int within, NodeBuilder result) {
        return movesBack != null && movesBack.addTo(result, within);
    }

    /** Returns the steps that change this level's value. Call it only if some value {@link #canMove}. */
    ClosedImage moves() {
        return requireNonNull(moves);
    }

    /** Whether {@link #below} can answer without asking any relation about this value. */
    boolean knows(int value) {
        return changing == null || (value < below.length && below[value] != null);
    }

    boolean canMove(int value) {
        return changing != null && changing.arcs(value) != Arc.END;
    }

    /** Whether a set that is closed under this scope is closed under another of its level. */
    boolean covers(SaturationScope other) {
        return members.size() >= other.members.size() && new HashSet<>(members).containsAll(other.members);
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
