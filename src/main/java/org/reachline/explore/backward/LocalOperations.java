package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.property.MoveFilter;
import org.reachline.property.SetOperation;
import org.reachline.states.clocks.BackwardSets;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.SetGraph;

/** The operations on sets of states that need only one marking at a time. One thread uses it at a time. */
final class LocalOperations {
    private final SetGraph graph;
    private final MarkingGraph markings;
    private final MovePreimages preimages;
    private final BackwardSets backward;
    private final IntFunction<IntUnaryOperator> sets;
    private final MoveLabels labels;

    /** {@code sets} gives, for the number of a set, its states in each marking. */
    LocalOperations(BackwardPass.Ground ground, IntFunction<IntUnaryOperator> sets) {
        this.sets = sets;
        graph = ground.graph();
        markings = ground.markings();
        preimages = ground.preimages();
        backward = graph.sets().diagrams().backward();
        labels = ground.labels();
    }

    /** Returns the function from each own marking to its states in the result. */
    IntUnaryOperator of(SetOperation operation) {
        return switch (operation) {
            case SetOperation.Marking(List<Formula> formulas) -> satisfying(formulas);
            case SetOperation.Fires(List<List<Integer>> transitions) ->
                withMove(MoveFilter.ALL.firing(new StateFormula.Fires(transitions)));
            case SetOperation.AtRest() -> marking -> preimages.atRest(all(marking), markings.shapeOf(marking));
            case SetOperation.Frozen(int among) -> frozen(sets.apply(among));
            default -> throw new IllegalArgumentException("it is computed elsewhere: " + operation);
        };
    }

    /** Does the same for the states of a set in which time can pass, all clocks have stopped or an urgent switch is open. */
    IntUnaryOperator timeIsFree(int among) {
        IntUnaryOperator states = sets.apply(among);
        IntUnaryOperator urgent = urgent();
        return marking -> {
            int set = states.applyAsInt(marking);
            return set == EMPTY || urgent.applyAsInt(marking) != EMPTY
                    ? set
                    : preimages.waitingOrStopped(set, markings.shapeOf(marking));
        };
    }

    /** Does the same for the states that are not in a set. */
    IntUnaryOperator outside(int set) {
        IntUnaryOperator states = sets.apply(set);
        return marking -> backward.difference(all(marking), states.applyAsInt(marking));
    }

    private IntUnaryOperator frozen(IntUnaryOperator states) {
        IntUnaryOperator urgent = urgent();
        return marking -> {
            int set = states.applyAsInt(marking);
            return set == EMPTY || urgent.applyAsInt(marking) != EMPTY
                    ? set
                    : preimages.dueAtOnce(set, markings.shapeOf(marking));
        };
    }

    private IntUnaryOperator urgent() {
        return satisfying(graph.codec().nets().task().model().switchesBySource().stream()
                .<Formula>map(indexes -> new Formula.Or(indexes.stream()
                        .map(graph.codec().nets()::switchAt)
                        .filter(Switch::urgent)
                        .map(Switch::guard)
                        .toList()))
                .toList());
    }

    private IntUnaryOperator satisfying(List<Formula> formulas) {
        MarkingTest test = new MarkingTest(formulas, graph.codec(), markings);
        return marking -> test.holdsIn(marking) ? all(marking) : EMPTY;
    }

    /** Does as {@link #of} for the states with one of some moves, after any wait. */
    IntUnaryOperator withMove(MoveFilter moves) {
        BitSet others = labels.barredBy(moves);
        MarkingGraph.Lists leaving = markings.leaving();
        return marking -> {
            int moving = EMPTY;
            for (int at = leaving.first()[marking];
                    moving != all(marking) && at < leaving.first()[marking + 1];
                    at += MarkingGraph.PAIR) {
                int label = leaving.cells()[at + 1];
                if (!others.get(label)) {
                    moving = graph.sets()
                            .diagrams()
                            .union(
                                    moving,
                                    preimages.sources(
                                            all(marking),
                                            markings.shapeOf(marking),
                                            labels.effectOf(label),
                                            MovePreimages.EVERYTHING,
                                            MovePreimages.Delay.ANY));
                }
            }
            return moving;
        };
    }

    private int all(int marking) {
        return markings.visited.cells[marking];
    }
}
