package org.reachline.interpreter;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.reachline.model.Configuration;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.task.NoVerdictException;

/** One configuration with what follows from its structure alone. Immutable. */
final class Net {
    private final Configuration configuration;
    private final long[] clockStops;
    private final List<Integer> spontaneous = new ArrayList<>();
    private final List<List<Integer>> followers = new ArrayList<>();

    Net(Configuration configuration) {
        this.configuration = configuration;
        this.clockStops = configuration.clockStops();
        configuration.transitions().forEach(_ -> followers.add(new ArrayList<>()));
        for (int index = 0; index < followers.size(); index++) {
            if (transition(index).spontaneous()) {
                spontaneous.add(index);
            }
            for (List<Integer> drivers : transition(index).triggers()) {
                for (int driver : drivers) {
                    followers.get(driver).add(index);
                }
            }
        }
    }

    Transition transition(int index) {
        return configuration.transitions().get(index);
    }

    boolean hasTransition(int index) {
        return index >= 0 && index < followers.size();
    }

    List<Integer> spontaneous() {
        return spontaneous;
    }

    /** Returns the forced transitions that have this one as a driver. */
    List<Integer> followers(int driver) {
        return followers.get(driver);
    }

    /** Returns the wait after which a place's clock no longer changes. */
    long timeToStop(State state, int place) {
        return state.marking()[place] == 0 ? 0 : clockStops[place] - state.clocks()[place];
    }

    long clockAfter(State state, long delay, int place) {
        return state.clocks()[place] + Math.min(delay, timeToStop(state, place));
    }

    /** Waits, then moves all the tokens of a step at once and resets the clock of every place that it touches. */
    State fire(State state, long delay, List<Integer> step) {
        int[] marking = state.marking().clone();
        long[] clocks = new long[marking.length];
        Arrays.setAll(clocks, place -> clockAfter(state, delay, place));
        for (int index : step) {
            for (Transition.Take take : transition(index).takes()) {
                marking[take.place()] -= take.weight();
                clocks[take.place()] = 0;
            }
        }
        for (int index : step) {
            for (Transition.Put put : transition(index).puts()) {
                if (marking[put.place()] > Integer.MAX_VALUE - put.weight()) {
                    throw overflow(put.place());
                }
                marking[put.place()] += put.weight();
                clocks[put.place()] = 0;
            }
        }
        return new State(state.configuration(), marking, clocks);
    }

    private NoVerdictException overflow(int place) {
        return new NoVerdictException(
                NoVerdictException.Reason.TOKEN_OVERFLOW,
                "token overflow: place %s would hold more than %s tokens"
                        .formatted(configuration.places().get(place).name(), Integer.MAX_VALUE));
    }
}
