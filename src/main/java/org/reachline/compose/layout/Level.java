package org.reachline.compose.layout;

import java.util.List;
import org.reachline.model.State;

/** The places that one level of a diagram stands for, and their states by number. The declared state is number 0. */
public sealed interface Level permits ComponentLevel, PlaceLevel {
    /** More states than this on one level mean a model that is unbounded, or not worth composing. */
    int MAX_STATES = 1 << 18;

    /** Returns the configuration's index of each place of a local state. */
    List<Integer> places();

    /** Returns how many local states were worked out for this level, not read from a store. */
    int exploredStates();

    State state(int value);

    int value(State state);

    /** Returns one value for all that differ from this one only in their clocks. */
    default int firstWithMarking(int value) {
        return value;
    }

    /** Returns the state after a wait, whether or not a transition is due. */
    int later(int value, long units);
}
