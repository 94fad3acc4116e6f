package org.reachline.semantics.space;

import com.google.common.primitives.Ints;
import java.util.List;
import org.reachline.model.Rules;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.model.ordering.Precedence;

/**
 * All that a component's space depends on, free of names and of the configuration around it.
 *
 * @param tokens the declared marking
 * @param stops the value at which each place's clock stops
 */
record LocalNet(List<Integer> tokens, List<Long> stops, List<LocalTransition> transitions, int inputs, Rules rules) {
    State declared() {
        return new State(0, tokens.stream().mapToInt(Integer::intValue).toArray(), new long[tokens.size()]);
    }

    /** Returns its transitions, each after its drivers. */
    List<Integer> driversFirst() {
        return Ints.asList(Precedence.of(transitions, LocalTransition::drivers).order());
    }

    State later(State state, long units) {
        long[] clocks = state.clocks().clone();
        for (int place = 0; place < clocks.length; place++) {
            if (state.marking()[place] > 0) {
                clocks[place] = Math.min(clocks[place] + units, stops.get(place));
            }
        }
        return new State(0, state.marking(), clocks);
    }

    /** Fires a feasible set of transitions, or throws {@link SpaceLimitException} if a place overflows. */
    State fire(State state, List<Integer> fired) {
        int[] marking = state.marking().clone();
        long[] clocks = state.clocks().clone();
        for (int transition : fired) {
            for (Transition.Take take : transitions.get(transition).takes()) {
                marking[take.place()] -= take.weight();
                clocks[take.place()] = 0;
            }
        }
        for (int transition : fired) {
            for (Transition.Put put : transitions.get(transition).puts()) {
                if (marking[put.place()] > Integer.MAX_VALUE - put.weight()) {
                    throw new SpaceLimitException("a place may overflow");
                }
                marking[put.place()] += put.weight();
                clocks[put.place()] = 0;
            }
        }
        return new State(0, marking, clocks);
    }
}
