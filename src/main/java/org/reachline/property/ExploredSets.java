package org.reachline.property;

import org.jspecify.annotations.Nullable;
import org.reachline.model.Model;
import org.reachline.semantics.warning.InstantCycles;

/** Sets that list the moves between their markings, and so have some quicker searches. */
public interface ExploredSets extends SampledSets {
    /**
     * Makes a <i>cone</i>: a set that holds {@code from}, and each state that one of some moves leads to from a state that is both
     * in the cone and in {@code through}. It is found without clocks, so it is cheap, and may be larger than it need be.
     *
     * @param first if not null, the cone holds the states that these moves lead to from {@code from}, in place of that set
     */
    void computeCone(int set, int from, @Nullable MoveFilter first, int through, MoveFilter moves);

    /**
     * False if no path of some moves within a set takes steps or urgent switches again and again. It is found without clocks, so it is
     * cheap, and may be true where there is no such path.
     */
    boolean mayStepForEver(int within, MoveFilter moves);

    @Override
    default boolean timeGoesOn(Model model) {
        return InstantCycles.areRuledOut(model) || !mayStepForEver(ALL, MoveFilter.ALL.inNoTime(model));
    }

    /**
     * Makes the largest part of a set in which each state leads, by at most {@code row} switches within it, to one of the
     * ends, or to a state with a step or a switch after a wait into the part. Only the moves of a filter count.
     */
    void computeProgressing(int set, int within, int ends, MoveFilter moves, int row);

    /** Makes the part of a set from which a path of some moves lies within it, and takes at least a positive time. The set may have any cycles. */
    void computeStaying(int set, int within, MoveFilter moves, long time);

    /**
     * Tries to find the {@link #longestStays} in a set of which nothing is known. A stay may also end in one of {@code ends}, which
     * include the states outside the set that the moves lead to. Returns null if the stay from some state cannot end, or has no
     * bound as at rest, and may do so if a stay is longer than a limit or the search takes long.
     *
     * @param brief whether it also gives up as soon as its sets prove costly
     */
    @Nullable
    LongestStays tryLongestStays(int within, int ends, MoveFilter moves, long limit, boolean brief);
}
