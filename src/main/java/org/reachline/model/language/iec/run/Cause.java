package org.reachline.model.language.iec.run;

import java.util.List;
import java.util.Map;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.st.Cell;

/** What sets a reaction off. */
public sealed interface Cause {
    /**
     * The start of the resource.
     *
     * @param events in the order of the file
     * @param free those that have no fixed place in that, each with the number of its part of the controller
     * @param hasPlant whether anything sees the order of the outputs
     * @param choice chooses their order
     */
    record Start(List<Event> events, Map<Event, Integer> free, boolean hasPlant, Cell choice) implements Cause {
        /** A cause is hashed for each of its cases, and the events may be many. */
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
