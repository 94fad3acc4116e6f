package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.semantics.step.Nets;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * Looks for standstills in sets of reachable states. Nearly every set is settled as a whole. Of the others it tries one
 * state at a time, and with each that can move it settles all that can do so by the same path. One thread uses it at a
 * time.
 */
public final class StandstillFinder {
    private static final int MOST_TRIES_IN_A_SET = 200_000;

    private final SetGraph graph;
    private final MarkingCodec codec;
    private final Nets nets;
    private final StandstillSearch search;
    private final PathBounds pathBounds;
    private final StateSets next;
    private final Moves moves;

    private record States(IntArrayList marking, int set) {}

    public StandstillFinder(SetGraph graph) {
        this.graph = graph;
        codec = graph.codec();
        nets = codec.nets();
        Interpreter interpreter = new Interpreter(nets.task().model());
        search = new StandstillSearch(nets.task().model(), interpreter);
        pathBounds = new PathBounds(nets, interpreter);
        next = graph.newSources(1);
        moves = graph.newMoves();
    }

    /** See {@link StandstillSearch#rationed}. */
    public StandstillFinder rationed() {
        var _ = search.rationed();
        return this;
    }

    /** A quick test that holds if a source has a state for which {@link #find} has work to do. */
    public boolean mayFind(StateSets from, int source) {
        return isUrgent(from, source) || graph.anyRestingWithEdge(from, source, from.sets[source]);
    }

    /** Returns a state of a source, whose moves have been found, that is a standstill. */
    public Optional<State> find(StateSets from, int source) {
        if (isUrgent(from, source)) {
            return switchesToMovement(statesAt(from.markings, source, from.sets[source]))
                    ? Optional.empty()
                    : firstStandstill(from, source, _ -> true);
        }
        return !graph.anyRestingWithEdge(from, source, from.sets[source]) || search.canMove(afterAllStops(from, source))
                ? Optional.empty()
                : firstStandstill(from, source, subset -> graph.anyRestingWithEdge(from, source, subset));
    }

    /** Every state at rest with this marking can wait until this moment, and so can do whatever is possible then. */
    private State afterAllStops(StateSets from, int source) {
        State state = codec.unpack(from.markings, source * from.words);
        for (int place : from.shapes[source].clocks) {
            state.clocks()[place] = nets.get(state.configuration()).stop(place);
        }
        return state;
    }

    /** Whether the same switches lead from all of some urgent states to states that can move. False if it cannot tell. */
    private boolean switchesToMovement(States urgent) {
        Set<IntArrayList> seen = new HashSet<>(List.of(urgent.marking()));
        Queue<States> pending = new ArrayDeque<>(List.of(urgent));
        while (!pending.isEmpty()) {
            States states = pending.remove();
            next.size = 0;
            next.add(states.marking().elements(), 0, states.set());
            graph.findMoves(next, moves);
            boolean passing = isUrgent(next, 0);
            if (passing
                    ? hasExitToMovement()
                    : !graph.anyDeadlock(next, 0, states.set()) && find(next, 0).isEmpty()) {
                return true;
            }
            if (passing) {
                graph.findUncheckedImages(next, moves);
                for (int move = 0; move < moves.size; move++) {
                    States target = statesAt(moves.targets, move, moves.images[move]);
                    if (moves.step(move) == Moves.SWITCH && seen.add(target.marking())) {
                        pending.add(target);
                    }
                }
            }
        }
        return false;
    }

    private States statesAt(int[] markings, int index, int set) {
        int words = codec.words();
        return new States(IntArrayList.wrap(Arrays.copyOfRange(markings, index * words, (index + 1) * words)), set);
    }

    private Optional<State> firstStandstill(StateSets from, int source, IntPredicate anyCandidate) {
        int rest = from.sets[source];
        for (int tried = 0; rest != EMPTY && anyCandidate.test(rest); tried++) {
            if (tried == MOST_TRIES_IN_A_SET) {
                throw StandstillSearch.undecided();
            }
            State state = graph.pick(from, source, rest, anyCandidate);
            if (search.isStandstill(state)) {
                return Optional.of(state);
            }
            rest = graph.sets().store().difference(rest, movingLike(state, rest));
        }
        return Optional.empty();
    }

    /** Returns a part of a set that holds one of its states, which was just found to move again, and no standstill. */
    private int movingLike(State state, int set) {
        return search.pathToMovement(state, graph.sets().store().size(set))
                .map(pathBounds::of)
                .map(bounds -> graph.within(set, state, place -> bounds[place]))
                .orElseGet(() -> graph.only(set, state));
    }

    private boolean isUrgent(StateSets from, int source) {
        int configuration = from.configuration(source);
        return from.openSwitches[source] > 0
                && nets.hasUrgentSwitch(configuration)
                && nets.isUrgent(configuration, codec.unpackTokens(from.markings, source * from.words));
    }

    private boolean hasExitToMovement() {
        int[] marking = codec.unpackTokens(next.markings, 0);
        return nets.switchesFrom(next.configuration(0)).stream()
                .map(nets::switchAt)
                .filter(Switch::leadsToMovement)
                .anyMatch(exit -> exit.guard().holds(marking));
    }
}
