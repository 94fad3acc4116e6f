package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.reachline.model.State;
import org.reachline.property.MoveFilter;
import org.reachline.property.SetOperation;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.SetGraph;

/** The operations on sets of states that need only one marking at a time. One thread uses it at a time. */
final class LocalOperations {
    private final SetGraph graph;
    private final MarkingGraph markings;
    private final MovePreimages preimages;
    private final MarkingTest urgency;
    private final MoveLabels labels;

    LocalOperations(GraphPass.Ground ground) {
        graph = ground.graph();
        markings = ground.markings();
        preimages = ground.preimages();
        urgency = MarkingTest.ofUrgency(ground);
        labels = ground.labels();
    }

    /** Returns the function from each own marking to its states at rest. */
    IntUnaryOperator atRest() {
        return marking -> preimages.atRest(all(marking), markings.shapeOf(marking));
    }

    /** Does the same for the states of a set in which time can pass, all clocks have stopped or an urgent switch is open. */
    IntUnaryOperator timeIsFree(StateColumn among) {
        return marking -> !among.has(marking) || urgency.holdsIn(marking)
                ? among.get(marking)
                : preimages.waitingOrStopped(among.get(marking), markings.shapeOf(marking));
    }

    /** Does the same for the states that are not in a set. */
    IntUnaryOperator outside(StateColumn set) {
        return marking -> graph.sets().store().difference(all(marking), set.get(marking));
    }

    /** Does the same for some reachable states, which may be any owner's. */
    IntUnaryOperator listed(List<State> states) {
        Supplier<ListMultimap<Integer, State>> byMarking =
                Suppliers.memoize(() -> Multimaps.index(states, markings.own::numberOf));
        return marking -> {
            int set = EMPTY;
            for (State state : byMarking.get().get(marking)) {
                set = graph.sets().store().union(set, graph.only(all(marking), state));
            }
            return set;
        };
    }

    /** Does the same for {@link SetOperation.Running}. */
    IntUnaryOperator running(List<List<Integer>> places) {
        return marking -> {
            State state = graph.codec().unpack(markings.own.cells(), marking * markings.own.words);
            int set = EMPTY;
            for (int place : places.get(state.configuration())) {
                set = graph.sets().store().union(set, graph.running(all(marking), state, place));
            }
            return set;
        };
    }

    /** Does the same for {@link SetOperation.Frozen}. */
    IntUnaryOperator frozen(StateColumn among) {
        return marking -> !among.has(marking) || urgency.holdsIn(marking)
                ? among.get(marking)
                : preimages.dueAtOnce(among.get(marking), markings.shapeOf(marking));
    }

    /** Does the same for the states with one of some moves, after any wait. */
    IntUnaryOperator withMove(MoveFilter moves) {
        BitSet others = labels.barredBy(moves);
        LinkLists leaving = markings.leaving();
        return marking -> {
            int moving = EMPTY;
            for (int at = leaving.first(marking); moving != all(marking) && at < leaving.limit(marking); at++) {
                int label = leaving.label(at);
                if (!others.get(label)) {
                    moving = labels.guardOf(label) == MoveLabels.NO_GUARD
                            ? all(marking)
                            : graph.sets()
                                    .store()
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
        return markings.all(marking);
    }
}
