package org.reachline.model.language.iec.network;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.CellStore;
import org.reachline.model.language.iec.st.StTerm;

/**
 * The execution control chart of one basic block.
 *
 * @param current holds the index of a state. The first is the initial one.
 */
public record Ecc(Cell current, List<EccState> states, List<EccTransition> transitions) {
    /** A state, with the transitions that leave it in the order of their priority. */
    public record EccState(String name, List<Action> actions, List<EccTransition> exits, Location location) {}

    /** An algorithm, and then an event. */
    public record Action(
            Consumer<CellStore> algorithm, @Nullable Event output) {}

    /** A transition between the states with two indexes. Transitions are compared by identity. */
    public static final class EccTransition {
        public final int source;
        public final int target;
        public final StTerm condition;
        public final Location location;

        EccTransition(int source, int target, StTerm condition, Location location) {
            this.source = source;
            this.target = target;
            this.condition = condition;
            this.location = location;
        }
    }
}
