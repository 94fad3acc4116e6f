package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;

/**
 * A property or a denied kind of warning that a complete check has neither found to fail nor to hold. It is no pass.
 *
 * @param configuration null for one of the model's own properties
 * @param message says why, and how to decide or waive it
 */
public record Undecided(
        String name,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String configuration,
        Location location,
        String message) {
    /** Returns what it would be if it failed. */
    public Finding asFinding() {
        return new Finding(Counterexample.Kind.PROPERTY, name, null, configuration);
    }

    @Override
    public String toString() {
        return location + ": " + asFinding().name() + " is undecided: " + message;
    }
}
