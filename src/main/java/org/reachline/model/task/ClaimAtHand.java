package org.reachline.model.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The claim that a run is judging, or seeking the trace of.
 *
 * @param number counts from 1, in the order in which the task has its claims
 * @param property the name that the claim has in the model. Tasks have no names, so whoever asked for the task adds it.
 */
public record ClaimAtHand(
        int number,
        int total,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String property) {
    /** Takes a name for each of the task's claims, or none at all. A claim that has its name keeps it. */
    ClaimAtHand named(List<String> names) {
        return property == null && names.size() == total ? new ClaimAtHand(number, total, names.get(number - 1)) : this;
    }
}
