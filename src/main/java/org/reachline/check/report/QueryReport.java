package org.reachline.check.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Suppliers;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.JobWork;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.Undecided;
import org.reachline.model.Claim;
import org.reachline.model.ClockUnit;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.language.text.Allowance;

/**
 * The answer to a query. As JSON it is also a trace file, if it has a trace.
 *
 * @param states how many reachable states satisfy the formula; null for a {@code live} or a {@code leads to}
 * @param holds the verdict on one of those, whose times are as in a {@link PropertyResult}
 * @param unit that of its times and of the witness, which has none of its own since both are one object in JSON
 * @param undecided why the answer cannot be trusted, if there is a reason
 * @param witness leads to one of the states, or shows the failure; null if there is none
 */
@JsonPropertyOrder({"model", "job", "status"})
public record QueryReport(
        String model,
        String job,
        Status status,
        String formula,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigInteger states,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean holds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigInteger value,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigInteger least,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ClockUnit unit,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String message,
        BigInteger reachableStates,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Undecided> undecided,
        @JsonUnwrapped @Nullable Counterexample witness,
        JobWork work) {
    /** Takes the result of a model that was checked with this query, which makes that claim. Returns nothing if it is undecided. */
    public static Optional<QueryReport> of(Result.Complete result, String formula, Claim claim) {
        boolean counts = claim instanceof Claim.Count;
        return result.properties().stream()
                .filter(answer -> answer.name().equals(Property.QUERY))
                .findFirst()
                .map(answer -> new QueryReport(
                        result.model(),
                        result.job(),
                        result.status(),
                        formula,
                        counts ? answer.value() : null,
                        counts ? null : answer.holds(),
                        counts ? null : answer.value(),
                        answer.least(),
                        Optional.ofNullable(answer.counterexample())
                                .map(Counterexample::unit)
                                .orElse(answer.unit()),
                        counts ? null : answer.message(),
                        result.states(),
                        doubts(result),
                        Optional.ofNullable(answer.counterexample())
                                .map(path -> path.withUnit(null))
                                .orElse(null),
                        result.work()));
    }

    /** The answer rests on all of the net having been read, and on {@code fair} and {@code rare} leaving a path. */
    private static List<Undecided> doubts(Result.Complete result) {
        String fairPath = Allowance.FAIR_PATH_EXISTS.word();
        return Stream.concat(
                        result.undecided().stream()
                                .filter(open -> open.name().startsWith(Undecided.TOOL_DATA)
                                        || open.name().equals(fairPath)),
                        result.propertyFailures()
                                .filter(failure -> failure.name().equals(fairPath))
                                .map(failure -> new Undecided(
                                        Property.QUERY,
                                        failure.configuration(),
                                        Objects.requireNonNull(failure.location()),
                                        fairPath + " fails: " + failure.message())))
                .toList();
    }

    private String answer() {
        String all = Wording.count(reachableStates, "state");
        if (states != null) {
            return Wording.number(states) + " of " + all;
        }
        if (message != null) {
            return "FAILS among " + all + ": " + message;
        }
        return "holds among " + all + (value == null ? "" : ", longest time " + Wording.time(value, unit))
                + (least == null ? "" : ", shortest time " + Wording.time(least, unit));
    }

    /** The model is asked for only if there is a trace to tell. */
    public String text(Supplier<Model> checked) {
        List<String> lines = new ArrayList<>();
        lines.add(model + ": " + answer() + (undecided.isEmpty() ? "" : ", but that is UNDECIDED"));
        Wording.someLines(undecided).forEach(line -> lines.add("  " + line));
        if (witness != null) {
            lines.add("");
            Counterexample path = witness.withUnit(unit);
            String where = witness.configuration() == null ? "" : " in " + witness.configuration();
            lines.add("  " + CounterexampleText.heading((states == null ? "It fails" : "One") + where, path) + ":");
            CounterexampleText.lines(Suppliers.memoize(() -> new Playback(checked.get())), path)
                    .forEach(line -> lines.add("    " + line));
        }
        return lines.stream().map(Printable::line).collect(Collectors.joining("\n"));
    }
}
