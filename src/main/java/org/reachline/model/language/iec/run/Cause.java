package org.reachline.model.language.iec.run;

import static java.util.Objects.requireNonNull;

import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.Variable;

/** What sets a reaction off. */
public sealed interface Cause {
    /** The start of the resource. */
    record Start() implements Cause {}

    /** An event from outside. */
    record Arrival(Event event) implements Cause {}

    /**
     * One or more of some timers, in any order. FORTE queues all that are due before it runs any.
     *
     * @param order chooses the position of each next timer among those that are left. One more than the last means that none follows.
     */
    record Expiry(List<Block> timers, Cell order) implements Cause {}
}
