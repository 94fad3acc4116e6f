package org.reachline.states.encoding.kernel;

import java.util.List;
import org.reachline.model.Formula;
import org.reachline.model.State;
import org.reachline.states.markings.PackedField;

/** How the states of one configuration are packed above the {@link StatePrefix}. Immutable. */
public interface BitLayout {
    /** Returns the position after its highest bit. */
    int endBit();

    /** Sets its bits, which are 0, in the state that starts at {@code states[start]}, and returns whether they fit. */
    boolean pack(State state, long[] states, int start);

    /** Overwrites the marking of {@code state}. */
    void unpack(long[] states, int start, State state);

    /** Returns the fields that together give every place its tokens. */
    List<PackedField> fields();

    /** Adds a multiple of the tokens of a place in each state of a block to that state's sum. */
    void addTokens(int place, long factor, StateBlock block, long[] sums);

    /** Whether a formula is known to hold in every state that it can pack. */
    default boolean alwaysHolds(Formula formula) {
        return false;
    }
}
