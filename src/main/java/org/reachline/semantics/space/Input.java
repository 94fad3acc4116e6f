package org.reachline.semantics.space;

import java.util.List;

/** Something that a component reads from the rest of its configuration, in the configuration's indexes. */
public sealed interface Input {
    /** Holds when the step contains any of these transitions. They ascend. */
    record Event(List<Integer> drivers) implements Input {}

    /** Holds when the place has at least this many tokens before the step. */
    record Condition(int place, int threshold) implements Input {}
}
