package org.reachline.check.report;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.model.ClockUnit;

/**
 * A trace that shows no fault, as a simulation saves it.
 *
 * @param configuration where it ends
 * @param unit what a wait of 1 stands for, if the model says
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonPropertyOrder("kind")
@JsonIgnoreProperties(value = "kind", allowGetters = true)
public record SavedRun(
        String configuration,
        List<Counterexample.Entry> trace,
        @Nullable ClockUnit unit) {
    public static final String KIND = "run";

    @JsonProperty
    public String kind() {
        return KIND;
    }
}
