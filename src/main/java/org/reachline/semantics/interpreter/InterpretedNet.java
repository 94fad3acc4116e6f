package org.reachline.semantics.interpreter;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.State;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.platform.failure.NoVerdictException;

/** One configuration with what follows from its structure alone. Nobody changes its arrays. */
final class InterpretedNet {
    private final Configuration configuration;
    private final long[] clockStops;
    private final int[] spontaneous;
    private final int[] fallingDue;

    // By transition. Arrays are several times quicker than lists until the code is compiled.
    private final Transition.Take[][] takes;
    private final TokenCondition[][] guards;
    private final int[][] followers;

    InterpretedNet(Configuration configuration) {
        this.configuration = configuration;
        clockStops = configuration.clockStops();
        int count = configuration.transitions().size();
        takes = new Transition.Take[count][];
        guards = new TokenCondition[count][];
        ListMultimap<Integer, Integer> byDriver = ArrayListMultimap.create();
        for (int index = 0; index < count; index++) {
            takes[index] = transition(index).takes().toArray(new Transition.Take[0]);
            guards[index] = transition(index).guard().toArray(new TokenCondition[0]);
            for (List<Integer> drivers : transition(index).triggers()) {
                for (int driver : drivers) {
                    byDriver.put(driver, index);
                }
            }
        }
        followers = new int[count][0];
        byDriver.asMap().forEach((driver, forced) -> followers[driver] = Ints.toArray(forced));
        spontaneous = IntStream.range(0, count)
                .filter(index -> transition(index).spontaneous())
                .toArray();
        fallingDue = IntStream.of(spontaneous)
                .filter(index -> transition(index).fallsDue())
                .toArray();
    }

    int placeCount() {
        return clockStops.length;
    }

    Transition.Take[] takes(int transition) {
        return takes[transition];
    }

    TokenCondition[] guard(int transition) {
        return guards[transition];
    }

    Transition transition(int index) {
        return configuration.transitions().get(index);
    }

    boolean hasTransition(int index) {
        return index >= 0 && index < followers.length;
    }

    int[] spontaneous() {
        return spontaneous;
    }

    int[] fallingDue() {
        return fallingDue;
    }

    /** Returns the forced transitions that have this one as a driver. */
    int[] followers(int driver) {
        return followers[driver];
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
        long[] clocks = state.clocks().clone();
        for (int place = 0; delay > 0 && place < clocks.length; place++) {
            if (marking[place] > 0) {
                clocks[place] = clockAfter(state, delay, place);
            }
        }
        for (int index : step) {
            for (Transition.Take take : takes[index]) {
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
