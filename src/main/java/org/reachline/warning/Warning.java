package org.reachline.warning;

import org.reachline.language.text.Allowance;
import org.reachline.model.Location;

/** A sign that a model may not mean what its author thinks. It never changes a verdict. */
public record Warning(Kind kind, Location location, String message) {
    /** What was noticed. */
    public enum Kind {
        UNCONNECTED_INPUT,
        NEVER_ENTERED,
        NEVER_FIRES,
        SWITCH_ONLY,
        ZERO_TIME_CYCLE;

        /** Returns what waives warnings of this kind. */
        Allowance allowance() {
            return Allowance.valueOf(name());
        }
    }

    @Override
    public String toString() {
        return location + ": warning: " + message;
    }
}
