package org.reachline.states.encoding.part;

import java.util.List;
import java.util.Map;
import org.reachline.model.State;
import org.reachline.states.encoding.kernel.StatePrefix;

/**
 * A component of a configuration with its numbered local states: all that any environment reaches, or all up to a cap
 * on its tokens. Immutable; callers do not change its arrays.
 *
 * @param places the configuration's index of each local place
 * @param transitions its own, by their indexes in the configuration
 * @param effects for each set of its transitions that fires together, by ascending index in the configuration, the
 *     result in each state where it can
 * @param capped whether a result may be {@link #OUTGROWN}
 */
record Part(
        int[] places,
        List<Integer> transitions,
        List<State> states,
        Map<List<Integer>, char[]> effects,
        boolean capped) {
    /** Stands for a result with more tokens than the cap. */
    static final char OUTGROWN = Character.MAX_VALUE;

    /** The most states of one part. */
    static final int MAX_STATES = 1 << 15;

    int size() {
        return states.size();
    }

    int width() {
        return StatePrefix.bitsFor(size() - 1);
    }
}
