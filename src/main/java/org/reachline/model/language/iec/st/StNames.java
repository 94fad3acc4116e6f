package org.reachline.model.language.iec.st;

import java.util.Optional;

/** What the names in a piece of Structured Text mean. They are in upper case, and one of an adapter has a dot. */
public interface StNames {
    Optional<Variable> variable(String name);

    /** Returns a constant, whose cells hold its value as their initial one. */
    Optional<Variable> constant(String name);

    /** Returns the cell that is TRUE while an event is being handled, if the name may stand for one here. */
    default Optional<Cell> event(String name) {
        return Optional.empty();
    }
}
