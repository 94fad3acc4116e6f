package org.reachline.explore.shard;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.property.MoveFilter;
import org.reachline.property.SetOperation;

/**
 * What every owner does to its part of some numbered sets of states, once they are counted. See {@link
 * org.reachline.property.ReachableSets}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface SetOrder {
    /** Whether owners exchange batches for it. It then ends only at a consistent cut, and no order follows before that. */
    default boolean needsBatches() {
        return switch (this) {
            case Compute compute ->
                compute.operation() instanceof SetOperation.Predecessors
                        || compute.operation() instanceof SetOperation.TimeLocked
                        || compute.operation() instanceof SetOperation.EndlessSteps
                        || compute.operation() instanceof SetOperation.SomePath
                        || compute.operation() instanceof SetOperation.EveryPath;
            case Link _, Cone _, SurePaths _, Fired _, Stepping _, Stays _, Progressing _, Staying _, Seek _ -> true;
            default -> false;
        };
    }

    /** Whether it reads the lists that a {@link Link} makes. */
    default boolean needsLinks() {
        return needsBatches()
                || this instanceof AnyMove
                || (this instanceof Compute compute
                        && (compute.operation() instanceof SetOperation.Fires
                                || compute.operation() instanceof SetOperation.AtRest
                                || compute.operation() instanceof SetOperation.Frozen));
    }

    /** Lists the moves of each marking. It comes once, before any other order that needs links. */
    record Link() implements SetOrder {}

    record Compute(int set, SetOperation operation) implements SetOrder {}

    /** Stands for a {@link SetOperation.Marking}, with its formulas as {@link org.reachline.model.canonical.FormulaBytes}. */
    record Select(int set, byte[] formulas) implements SetOrder {}

    record Release(int set) implements SetOrder {}

    /** Only ends the last pass, as any order but a {@link Walk} does. */
    record EndPass() implements SetOrder {}

    /**
     * Makes a set of the {@code ends}, and the states that lead to them {@code within} another set. Each has the time of its longest
     * stay, or what its shortest stay leaves of {@link org.reachline.property.ReachableSets#LONGEST_STAY}.
     *
     * @param limit is {@link org.reachline.model.Claim.LeadsTo#NO_LIMIT} if the stays are known to have a bound. Otherwise an owner may
     *     give up, as it does on a longer stay, and then leaves its part of the set empty.
     * @param brief whether an owner also gives up once its sets have cost more than a little for each marking
     */
    record Stays(int set, int within, int ends, MoveFilter moves, boolean longest, long limit, boolean brief)
            implements SetOrder {}

    /** See {@link org.reachline.property.ExploredSets#computeStaying}. */
    record Staying(int set, int within, MoveFilter moves, long time) implements SetOrder {}

    /** See {@link org.reachline.property.ExploredSets#computeCone}. */
    record Cone(int set, int from, @Nullable MoveFilter first, int through, MoveFilter moves) implements SetOrder {}

    /**
     * Makes a set that lies between the goal of some paths and the states that have one. It is found without clocks.
     *
     * @param staying a move that this does not take counts as one into the goal
     */
    record SurePaths(int set, SetOperation.SomePath paths, MoveFilter staying) implements SetOrder {}

    /** Makes a set that has a state if {@link org.reachline.property.ExploredSets#mayStepForEver}. */
    record Stepping(int set, int within, MoveFilter moves) implements SetOrder {}

    /** See {@link org.reachline.property.ExploredSets#computeProgressing}. */
    record Progressing(int set, int within, int ends, MoveFilter moves, int row) implements SetOrder {}

    /** Makes the set of the states whose time is at least this, in the markings of which {@code among} has any. */
    record Lasting(int set, int stays, int among, long time) implements SetOrder {}

    /**
     * Searches back from a goal, for a {@link Walk} that follows at once. The start's owner answers with that state once it
     * has a path.
     */
    record Seek(State start, int through, int goal, MoveFilter moves) implements SetOrder {}

    /** Asks the owner of a state for the next few on its path. It answers with none at the goal. */
    record Walk(State from) implements SetOrder {}

    /** An order that changes no set, and that every owner answers. */
    sealed interface Question extends SetOrder {}

    /** See {@link org.reachline.property.ExploredSets#sample}. Each owner answers with its share. */
    record Sample(int set, Map<Integer, long[]> wanted, int most) implements Question {}

    /** Asks for the number of a set's states. */
    record Count(int set) implements Question {}

    /** Asks for 1 if a set has a state. */
    record Any(int set) implements Question {}

    /**
     * Asks for the {@link FiredTransitions} of those of some steps that join two markings of a set, with all its configurations. The answers
     * come once its pass has ended.
     */
    record Fired(int set, MoveFilter steps) implements SetOrder {}

    /** Asks for 1 if any state has one of some moves, after any wait. */
    record AnyMove(MoveFilter moves) implements Question {}

    /** Asks for 1 if some state of a set has no time among some stays. */
    record Uncovered(int set, int stays) implements Question {}

    /** Asks for the longest stay from any state of a subset. */
    record Longest(int stays, int subset) implements Question {}

    /** Asks for 1 if a stay has been too long to hold, and was taken for the longest that can be held. */
    record CutTimes() implements Question {}

    /** Asks for a number for each state: whether it is in a set, or its stay if the set has times. Those of other owners get 0. */
    record LookUp(int set, boolean timed, List<State> states) implements Question {}

    /** One owner's answer to a question. */
    record Answer(long[] numbers, List<State> states) {
        public static Answer of(long... numbers) {
            return new Answer(numbers, List.of());
        }

        /** Has each byte of a count as one number. */
        public static Answer of(BigInteger count) {
            return of(Longs.toArray(Bytes.asList(count.toByteArray())));
        }

        /** Returns the count that it was made of. */
        public BigInteger toCount() {
            return new BigInteger(Bytes.toArray(Longs.asList(numbers)));
        }

        public static Answer of(List<State> states) {
            return new Answer(new long[0], states);
        }
    }
}
