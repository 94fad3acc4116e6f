package org.reachline.model.language.iec.run;

import java.util.List;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.st.Cell;

/** What sets a reaction off. */
public sealed interface Cause {
    /**
     * The start of the resource.
     *
     * @param orders those in which its events may be queued, at least one
     * @param choice chooses one of them
     */
    record Start(List<List<Event>> orders, Cell choice) implements Cause {
        /** A cause is hashed for each of its cases, and the orders may be many. */
        @Override
        public int hashCode() {
            return choice.hashCode();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Start that && choice == that.choice;
        }
    }

    /** An event from outside. */
    record Arrival(Event event) implements Cause {}

    /**
     * One or more of some timers, in any order. FORTE queues all that are due before it runs any.
     *
     * @param order chooses the position of each next timer among those that are left. One more than the last means that none follows.
     */
    record Expiry(List<Block> timers, Cell order) implements Cause {}
}
