package org.reachline.check.report;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Suppliers;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.JobWork;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.model.Model;

/**
 * The answer to a query. As JSON it is also a trace file, if it has a trace.
 *
 * @param states how many reachable states satisfy the formula
 * @param witness leads to one of them; null if there is none
 */
@JsonPropertyOrder({"model", "job", "status"})
public record QueryReport(
        String model,
        String job,
        Status status,
        String formula,
        BigInteger states,
        BigInteger reachableStates,
        @JsonUnwrapped @Nullable Counterexample witness,
        JobWork work) {
    /** Takes the result of a model that was checked with this query. */
    public static QueryReport of(Result.Complete result, String formula) {
        PropertyResult counted = result.properties().getLast();
        return new QueryReport(
                result.model(),
                result.job(),
                result.status(),
                formula,
                requireNonNull(counted.value()),
                result.states(),
                counted.counterexample(),
                result.work());
    }

    /** The model is asked for only if there is a trace to tell. */
    public String text(Supplier<Model> checked) {
        List<String> lines = new ArrayList<>();
        lines.add("%s: %s of %s".formatted(model, Wording.number(states), Wording.count(reachableStates, "state")));
        if (witness != null) {
            lines.add("");
            lines.add("  " + CounterexampleText.heading("One in " + witness.configuration(), witness) + ":");
            CounterexampleText.lines(Suppliers.memoize(() -> new Playback(checked.get())), witness)
                    .forEach(line -> lines.add("    " + line));
        }
        return lines.stream().map(Printable::line).collect(Collectors.joining("\n"));
    }
}
