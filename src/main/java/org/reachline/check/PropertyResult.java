package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.Location;
import org.reachline.model.language.text.Allowance;

/**
 * The verdict on one property, or on a kind of warning that the model denies. One that fails tells
 * of its first failure itself.
 *
 * @param value the longest time of a {@code leads to}, a bound, or the states that a query has counted
 * @param least the shortest time of a {@code leads to} with {@code after}
 * @param counterexample null if the failure has no path, or if the property holds and is no query
 * @param configuration where a local property is judged, or where a built-in one fails
 * @param subject the input or transition of a denied warning
 * @param location the declaration at fault
 * @param message says what is wrong there and how to mend it
 * @param further its failures in other configurations or with other subjects
 * @param atMost stands in place of the value if that is only bounded
 * @param atLeast the same for the shortest time
 * @param provedBy says how it was decided, unless that was by a count
 * @param unit what 1 stands for in the times of a {@code leads to}, if the model says
 */
public record PropertyResult(
        String name,
        boolean holds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigInteger value,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigInteger least,
        @Nullable Counterexample counterexample,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String configuration,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String subject,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Location location,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String message,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<PropertyResult> further,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigInteger atMost,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigInteger atLeast,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String provedBy,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ClockUnit unit) {
    public PropertyResult {
        further = Objects.requireNonNullElse(further, List.of());
    }

    public PropertyResult(
            String name,
            boolean holds,
            @Nullable BigInteger value,
            @Nullable BigInteger least,
            @Nullable Counterexample counterexample,
            @Nullable String configuration,
            @Nullable String subject,
            @Nullable Location location,
            @Nullable String message,
            List<PropertyResult> further) {
        this(
                name,
                holds,
                value,
                least,
                counterexample,
                configuration,
                subject,
                location,
                message,
                further,
                null,
                null,
                null,
                null);
    }

    public static PropertyResult failure(
            String name, @Nullable Counterexample path, String configuration, Location location, String message) {
        return new PropertyResult(name, false, null, null, path, configuration, null, location, message, List.of());
    }

    /** Returns the verdict on a property that has these failures and no others. */
    public static PropertyResult of(String name, List<PropertyResult> failures) {
        return failures.isEmpty()
                ? new PropertyResult(name, true, null, null, null, null, null, null, null, List.of())
                : failures.getFirst().withFurther(List.copyOf(failures.subList(1, failures.size())));
    }

    /** Returns its name, with the configuration if it is a local property, which is listed once for each. */
    public String title() {
        return configuration == null || Allowance.named(name).isPresent() ? name : name + " in " + configuration;
    }

    /** Returns each of its failures on its own. */
    public Stream<PropertyResult> failures() {
        return holds ? Stream.empty() : Stream.concat(Stream.of(withFurther(List.of())), further.stream());
    }

    public PropertyResult withProof(String how, @Nullable BigInteger most, @Nullable BigInteger shortest) {
        return copy(counterexample, further, most, shortest, how, unit);
    }

    public PropertyResult withPaths(@Nullable Counterexample path, List<PropertyResult> others) {
        return copy(path, others, atMost, atLeast, provedBy, unit);
    }

    public PropertyResult withUnit(@Nullable ClockUnit other) {
        return copy(counterexample, further, atMost, atLeast, provedBy, other);
    }

    private PropertyResult withFurther(List<PropertyResult> others) {
        return withPaths(counterexample, others);
    }

    private PropertyResult copy(
            @Nullable Counterexample path,
            List<PropertyResult> others,
            @Nullable BigInteger most,
            @Nullable BigInteger shortest,
            @Nullable String how,
            @Nullable ClockUnit otherUnit) {
        return new PropertyResult(
                name,
                holds,
                value,
                least,
                path,
                configuration,
                subject,
                location,
                message,
                others,
                most,
                shortest,
                how,
                otherUnit);
    }
}
