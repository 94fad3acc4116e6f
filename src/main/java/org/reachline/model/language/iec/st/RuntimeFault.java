package org.reachline.model.language.iec.st;

import org.reachline.model.Location;

/** Ends a reaction that a runtime could not finish properly. The message says what has happened, and where. */
public final class RuntimeFault extends RuntimeException {
    /** The kinds of fault. Each has an invariant, and a place that is marked once it has happened. */
    public enum Kind {
        DIVISION_BY_ZERO("no_division_by_zero"),
        BAD_INDEX("no_bad_index"),
        OUT_OF_RANGE("values_in_range"),
        /** An integer without a declared range takes more values than are followed. */
        TOO_MANY_VALUES("counters_have_ranges"),
        ENDLESS_REACTION("reactions_end"),
        QUEUE_OVERFLOW("no_queue_overflow");

        public final String invariant;

        Kind(String invariant) {
            this.invariant = invariant;
        }
    }

    public final Kind kind;

    public RuntimeFault(Kind kind, String what, Location location) {
        super(
                "%s (%s:%s)"
                        .formatted(
                                what, location.file().substring(location.file().lastIndexOf('/') + 1), location.line()),
                null,
                false,
                false);
        this.kind = kind;
    }
}
