package org.reachline.proof.cover;

import java.util.List;

/** A statement about a real state and its paths. Of a cover's marking, it may be known to hold, known to fail, or neither. */
public sealed interface PathFormula {
    PathFormula TRUE = new All(List.of());

    /** A formula of the marking, by the facts that it surely holds and that it may. */
    record Fact(int surely, int maybe) implements PathFormula {}

    /** Something of which a cover can tell nothing. */
    record Unknown() implements PathFormula {}

    /** Some transition falls due, sooner or later. */
    record FallsDue() implements PathFormula {}

    /**
     * Each edge from the state fires a transition that falls due, or leads to a planned end. So the state is no standstill that counts. The
     * cover must show every {@code anytime} step of the line.
     *
     * @param planned the fact that the mode's deadlocks are planned
     * @param endingExits the mark of the exits to such a deadlock
     */
    record MovesOrEnds(int planned, int endingExits) implements PathFormula {}

    /** Some step leaves the state, or an urgent switch, or any switch if paths may take those. */
    record HasEdge() implements PathFormula {}

    /** Something that holds where another formula does, and perhaps elsewhere too. */
    record FollowsFrom(PathFormula sufficient) implements PathFormula {}

    record Negation(PathFormula operand) implements PathFormula {}

    record All(List<PathFormula> operands) implements PathFormula {}

    /**
     * Some path leads through some states to a goal, or to a step that has one of some signals.
     *
     * @param winningExits the mark of the exits behind which that holds, or {@link CoverQuery#NONE}
     */
    record CanReach(PathFormula through, PathFormula goal, List<Integer> signals, int winningExits)
            implements PathFormula {}

    /** Each step with a signal can be made one that has any of some others, or after which some path has one. */
    record CanReachAfter(int signal, List<Integer> goals) implements PathFormula {}

    /** Each path that the fairness leaves comes to a goal. It rests on a proof that no steps repeat for ever in no time. */
    record MustReach(PathFormula goal, FairSignals fairness) implements PathFormula {}

    /**
     * On each path by steps alone that the fairness leaves and whose time diverges, from some point on a fact holds and no step has a signal.
     * Either may be {@link CoverQuery#NONE}.
     */
    record Settles(int fact, int signal, FairSignals fairness) implements PathFormula {}

    /**
     * Some path is left by all the lines of these signals.
     *
     * @param unavoidable the rare ones but those that can always be replaced by a transition that is not rare
     * @param escape a fact, or {@link CoverQuery#NONE}. A path to a state with it is as good.
     */
    record HasFairPath(FairSignals fairness, List<Integer> unavoidable, int escape) implements PathFormula {}

    /**
     * No loop of edges through the state has a step with a signal, if it has none with the signal {@code barred}, and only switches with a mark.
     */
    record OnNoLoop(int signal, int barred, int switches) implements PathFormula {}

    /** Each wait that begins in the state, or with a step from it, ends. It rests on the same proof. */
    record WaitsEnd(WaitSides sides, FairSignals fairness) implements PathFormula {}

    /** The signals of {@code fair} and {@code rare} lines. Leaving some out only adds paths. */
    record FairSignals(List<Integer> fair, List<Integer> rare, List<Inevitable> lemmas) {}

    /** A lemma on the paths that the lines leave and whose time diverges: after each state of a region comes a step with a signal, or a state in which a fact may hold. */
    record Inevitable(int region, int signal, int state) {}
}
