package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.reachline.model.Formula;
import org.reachline.model.Switch;
import org.reachline.property.ReachableSets;
import org.reachline.property.SetOperation;
import org.reachline.states.clocks.BackwardSets;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.marking.Condition;
import org.reachline.states.symbolic.marking.MarkingBlock;

/** The operations on sets of states that need only one marking at a time. One thread uses it at a time. */
final class LocalOperations {
    private final SetGraph graph;
    private final MarkingGraph markings;
    private final MovePreimages preimages;
    private final BackwardSets backward;
    private final IntFunction<IntUnaryOperator> sets;
    private final StateSets source;
    private final Moves moves;
    private final MarkingBlock block = new MarkingBlock();

    /** {@code sets} gives, for the number of a set, its states in each marking. */
    LocalOperations(BackwardPass.Ground ground, IntFunction<IntUnaryOperator> sets) {
        this.sets = sets;
        graph = ground.graph();
        markings = ground.markings();
        preimages = ground.preimages();
        backward = graph.sets().diagrams().backward();
        source = graph.newSources(1);
        moves = ground.moves();
    }

    /** Returns the function from each own marking to its states in the result. */
    IntUnaryOperator of(SetOperation operation) {
        return switch (operation) {
            case SetOperation.Marking(List<Formula> formulas) -> satisfying(formulas);
            case SetOperation.Fires(List<List<Integer>> transitions) -> firing(transitions);
            case SetOperation.AtRest() -> marking -> preimages.atRest(all(marking), open(marking));
            case SetOperation.Frozen(int among) -> frozen(sets.apply(among));
            case SetOperation.Intersection(int left, int right) -> combining(left, right, backward::intersection);
            case SetOperation.Union(int left, int right) ->
                combining(left, right, graph.sets().diagrams()::union);
            case SetOperation.Difference(int left, int right) -> combining(left, right, backward::difference);
            default -> throw new IllegalArgumentException("it needs a backward pass: " + operation);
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
        return combining(ReachableSets.ALL, set, backward::difference);
    }

    private IntUnaryOperator frozen(IntUnaryOperator states) {
        IntUnaryOperator urgent = urgent();
        return marking -> {
            int set = states.applyAsInt(marking);
            return set == EMPTY || urgent.applyAsInt(marking) != EMPTY ? set : preimages.dueAtOnce(set, open(marking));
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

    private IntUnaryOperator combining(int left, int right, IntBinaryOperator combine) {
        IntUnaryOperator one = sets.apply(left);
        IntUnaryOperator other = sets.apply(right);
        return marking -> combine.applyAsInt(one.applyAsInt(marking), other.applyAsInt(marking));
    }

    private IntUnaryOperator satisfying(List<Formula> formulas) {
        Condition[] conditions = new Condition[formulas.size()];
        Arrays.setAll(
                conditions,
                index -> Condition.of(formulas.get(index), graph.codec().fields(index)));
        return marking -> {
            block.markings = markings.markings();
            block.starts[0] = marking * markings.words;
            block.size = 1;
            int configuration = graph.codec().configurationOf(block.markings, block.starts[0]);
            return conditions[configuration].holdsIn(block) != 0 ? all(marking) : EMPTY;
        };
    }

    private IntUnaryOperator firing(List<List<Integer>> transitions) {
        List<IntSet> wanted =
                transitions.stream().<IntSet>map(IntOpenHashSet::new).toList();
        return marking -> {
            int shape = open(marking);
            int left = all(marking);
            for (int move = 0; move < moves.size && left != EMPTY; move++) {
                if (fires(moves.step(move), wanted.get(source.configuration(0)))) {
                    int effect = MovePreimages.effectOf(moves, move);
                    left = backward.difference(
                            left,
                            preimages.sources(left, shape, effect, MovePreimages.EVERYTHING, MovePreimages.Delay.ANY));
                }
            }
            return backward.difference(all(marking), left);
        };
    }

    private boolean fires(int step, IntSet wanted) {
        if (step != Moves.SWITCH) {
            for (int transition : graph.transitionsOf(step)) {
                if (wanted.contains(transition)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Finds the moves of a marking, and returns its shape. */
    private int open(int marking) {
        source.size = 0;
        source.add(markings.markings(), marking * markings.words, all(marking));
        graph.findMoves(source, moves);
        return MovePreimages.shapeOf(source, 0);
    }

    private int all(int marking) {
        return markings.visited.cells[marking];
    }
}
