package org.reachline.semantics.space;

import java.util.List;
import org.reachline.model.State;

/**
 * A component's complete space: every local state that some environment reaches, numbered breadth first from the
 * declared state, which is 0. Equal components get equal numbers on every machine. Never changed after construction.
 *
 * @param states each over the component's own places, with configuration 0
 * @param moves for each state, pairs of an index into {@code actions} and a target state. The move that fires nothing
 *     is among them, and so is the tick, unless a transition is due whatever the inputs.
 */
public record Space(List<State> states, List<ComponentAction> actions, List<int[]> moves) {
    public int size() {
        return states.size();
    }

    /** Whether there is a state in which time can pass and change nothing. */
    public boolean canRest() {
        for (int state = 0; state < size(); state++) {
            int[] pairs = moves.get(state);
            for (int index = 0; index < pairs.length; index += 2) {
                if (pairs[index + 1] == state && actions.get(pairs[index]).kind() == ComponentAction.Kind.WAIT) {
                    return true;
                }
            }
        }
        return false;
    }
}
