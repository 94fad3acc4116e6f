package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A path from the model's initial state to a deadlock or a violation, in the names of the user's model.
 *
 * @param invariant the violated invariant; null for a deadlock
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Counterexample(Kind kind, @Nullable String invariant, String configuration, List<Entry> trace) {
    /** What is wrong with the last state. */
    public enum Kind {
        @JsonProperty("deadlock")
        DEADLOCK,
        @JsonProperty("invariant")
        INVARIANT
    }

    /** A wait, then either the transitions of a step or a switch. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Entry(
            @JsonProperty("wait") long delay,
            @Nullable List<String> fire,
            @JsonProperty("switch") @Nullable String switchName) {}
}
