package org.reachline.warning;

import org.reachline.model.Location;

/** A sign that a model may not mean what its author thinks. It never changes a verdict. */
public record Warning(Kind kind, Location location, String message) {
    /** What was noticed. */
    public enum Kind {
        UNCONNECTED_INPUT,
        NEVER_ENTERED,
        NEVER_FIRES,
        SWITCH_ONLY,
        ZERO_TIME_CYCLE
    }

    @Override
    public String toString() {
        return location + ": warning: " + message;
    }
}
