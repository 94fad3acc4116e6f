package org.reachline.semantics.space;

import java.util.List;
import org.reachline.model.TokenCondition;

/** Something that a component reads from the rest of its configuration, in the configuration's indexes. */
public sealed interface Input {
    /** Holds when the step contains any of these transitions. They ascend. */
    record Event(List<Integer> drivers) implements Input {}

    /**
     * Holds when this does before the step: that a place has at least some tokens, or a choice. A choice that reads any
     * other place is one input as a whole, also if it reads the component's own.
     */
    record Condition(TokenCondition value) implements Input {}
}
