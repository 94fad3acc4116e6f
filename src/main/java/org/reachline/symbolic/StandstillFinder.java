package org.reachline.symbolic;

import static org.reachline.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import org.reachline.clocks.ClockSets;
import org.reachline.interpreter.StandstillSearch;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.semantics.Nets;

/**
 * Looks for standstills in sets of reachable states. If it is shown all of a task's sets, it finds one just if there is
 * one. Nearly every set is settled as a whole, and only the others are gone through state by state. One thread uses it
 * at a time.
 */
public final class StandstillFinder {
    private static final int MOST_STATES_OF_A_SET = 200_000;

    private final SetGraph graph;
    private final Nets nets;
    private final StandstillSearch search;

    private record States(IntArrayList key, Layout layout, int set) {}

    public StandstillFinder(SetGraph graph) {
        this.graph = graph;
        nets = graph.keys().nets();
        search = new StandstillSearch(nets.task().model());
    }

    /** Returns a state of a set, whose marking has these moves, that is a standstill. */
    public Optional<State> find(IntArrayList key, Layout layout, IntArrayList moves, int set) {
        States states = new States(key, layout, set);
        if (isUrgent(key)) {
            return isDecidedElsewhere(states) ? Optional.empty() : firstStandstill(states, _ -> true);
        }
        IntPredicate anyResting = subset -> graph.anyRestingWithEdge(moves, subset);
        return !anyResting.test(set) || search.canMove(afterAllStops(key))
                ? Optional.empty()
                : firstStandstill(states, anyResting);
    }

    /** Every state at rest with this marking can wait until this moment, and so can do whatever is possible then. */
    private State afterAllStops(IntArrayList key) {
        State state = graph.keys().unpack(key);
        Arrays.setAll(
                state.clocks(),
                place -> state.marking()[place] == 0
                        ? 0
                        : nets.get(state.configuration()).stop(place));
        return state;
    }

    /**
     * Whether switches lead from all of some urgent states out to movement, or to states that are neither urgent nor
     * deadlocks. Those are standstills too, if one of the urgent states is.
     */
    private boolean isDecidedElsewhere(States urgent) {
        Set<IntArrayList> seen = new HashSet<>(List.of(urgent.key()));
        Queue<States> pending = new ArrayDeque<>(List.of(urgent));
        IntArrayList moves = new IntArrayList();
        while (!pending.isEmpty()) {
            States next = pending.remove();
            graph.compile(next.key(), next.layout(), next.set(), moves, _ -> {});
            boolean passing = isUrgent(next.key());
            if (passing ? hasExitToMovement(next.key()) : !graph.anyDeadlock(moves, next.set())) {
                return true;
            }
            if (passing) {
                graph.switchAtOnce(next.key(), moves, next.set(), (key, layout, set) -> {
                    if (seen.add(key)) {
                        pending.add(new States(key, layout, set));
                    }
                });
            }
        }
        return false;
    }

    private Optional<State> firstStandstill(States states, IntPredicate anyCandidate) {
        int rest = states.set();
        for (int tried = 0; rest != EMPTY && anyCandidate.test(rest); tried++) {
            if (tried == MOST_STATES_OF_A_SET) {
                throw StandstillSearch.undecided();
            }
            State state = graph.pick(states.key(), states.layout(), rest, anyCandidate);
            if (search.isStandstill(state)) {
                return Optional.of(state);
            }
            rest = ClockSets.newOf(graph.sets().addNew(graph.only(states.layout(), rest, state), rest));
        }
        return Optional.empty();
    }

    private boolean isUrgent(IntArrayList key) {
        int configuration = key.getInt(0);
        return nets.hasUrgentSwitch(configuration)
                && nets.isUrgent(configuration, graph.keys().unpack(key).marking());
    }

    private boolean hasExitToMovement(IntArrayList key) {
        int[] marking = graph.keys().unpack(key).marking();
        return nets.switchesFrom(key.getInt(0)).stream()
                .map(nets::switchAt)
                .filter(Switch::leadsToMovement)
                .anyMatch(exit -> exit.guard().holds(marking));
    }
}
