package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.language.Edits;
import org.reachline.semantics.warning.Warning;

/**
 * How a revision compares with an old model. The lists of findings are sorted.
 *
 * @param modules see {@link Edits#modules}
 * @param edits see {@link Edits#descriptions}
 * @param fresh the findings that the old model is not known to have
 * @param known those that the old model has too, in a line that is unchanged
 * @param fixed the old model's findings that the revision is known not to have
 * @param unchecked the old model's findings that the result says nothing about, or that may have a further cause now
 * @param newWarnings the warnings that the old model is not known to have, each with only its new subjects
 * @param weakened where the revision asks less of itself, in words
 * @param undecided what the revision's check has left undecided, named as findings are
 * @param lineChanged the findings of both whose line has changed. They are also unchecked, or else known by name.
 * @param grown the properties whose value, such as a longest time, is larger than the old model's
 * @param accepted what each name of {@code --accept} has taken out of {@code weakened}
 * @param acceptable names for {@code --accept} that would take out the rest
 * @param error says why the old model has no verdict, so that a finding may be older than it looks
 */
@JsonPropertyOrder({"modules", "edits", "new", "known", "fixed"})
public record RevisionComparison(
        List<String> modules,
        List<String> edits,
        @JsonProperty("new") List<String> fresh,
        List<String> known,
        List<String> fixed,
        List<String> unchecked,
        List<Warning> newWarnings,
        List<String> weakened,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> undecided,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> lineChanged,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Growth> grown,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Acceptance> accepted,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> acceptable,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String error) {
    private static final String UNKNOWN = "not known, since the models were not compared: ";

    /** Whether the revision has broken anything. */
    public enum Verdict {
        NOTHING_NEW,
        NEW,
        /** Its findings may be old ones, its check ended early or left something undecided, or it checks less than the old model. */
        UNSURE;

        @JsonValue
        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * The value of one property in the old model and in the revision. It is a remark, and no finding.
     *
     * @param configuration where a local property is judged
     * @param to null if the value no longer has a bound
     * @param unit that of both values, if they are times and the model states one
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Growth(
            String name,
            @Nullable String configuration,
            BigInteger from,
            @Nullable BigInteger to,
            @Nullable ClockUnit unit) {}

    /** One name of {@code --accept}, with the changes that it has accepted, in words. There may be none. */
    public record Acceptance(String name, List<String> changes) {}

    /** Results that an earlier release stored lack some of the last eight lists. */
    public RevisionComparison {
        unchecked = Objects.requireNonNullElse(unchecked, List.of());
        newWarnings = Objects.requireNonNullElse(newWarnings, List.of());
        weakened = Objects.requireNonNullElse(weakened, List.of());
        undecided = Objects.requireNonNullElse(undecided, List.of());
        lineChanged = Objects.requireNonNullElse(lineChanged, List.of());
        grown = Objects.requireNonNullElse(grown, List.of());
        accepted = Objects.requireNonNullElse(accepted, List.of());
        acceptable = Objects.requireNonNullElse(acceptable, List.of());
    }

    /** Returns one that could not be made. Any of the revision's findings may be new, and it may check less. */
    public static RevisionComparison unfinished(List<String> findings, String cause) {
        List<String> none = List.of();
        List<String> unknown = List.of(UNKNOWN + cause);
        return new RevisionComparison(
                none, unknown, none, none, none, findings, List.of(), unknown, none, none, List.of(), List.of(), none,
                null);
    }

    /** Says why it is {@link #unfinished}, if it is. */
    public Optional<String> whyUnfinished() {
        return weakened.stream().filter(line -> line.startsWith(UNKNOWN)).findFirst();
    }

    /** Returns what the comparison shows, given the status of its result. */
    public Verdict verdict(Status status) {
        if (!fresh.isEmpty()) {
            return error == null ? Verdict.NEW : Verdict.UNSURE;
        }
        return status.hasVerdicts()
                        && unchecked.isEmpty()
                        && undecided.isEmpty()
                        && weakened.isEmpty()
                        && !hasInvalidOld()
                ? Verdict.NOTHING_NEW
                : Verdict.UNSURE;
    }

    public RevisionComparison withUndecided(List<String> names) {
        return new RevisionComparison(
                modules,
                edits,
                fresh,
                known,
                fixed,
                unchecked,
                newWarnings,
                weakened,
                names,
                lineChanged,
                grown,
                accepted,
                acceptable,
                error);
    }

    /** Takes each finding that the old model has too for known, and so accepts further causes of it. */
    public RevisionComparison knownByName() {
        Set<String> byName = Set.copyOf(lineChanged);
        return new RevisionComparison(
                modules,
                edits,
                fresh,
                Stream.concat(known.stream(), byName.stream())
                        .distinct()
                        .sorted()
                        .toList(),
                fixed,
                unchecked.stream().filter(name -> !byName.contains(name)).toList(),
                newWarnings,
                weakened,
                undecided,
                lineChanged,
                grown,
                accepted,
                acceptable,
                error);
    }

    /** Whether a finding of the revision may be new or have a new cause. */
    public boolean needsALook(Finding finding) {
        return isNew(finding) || Collections.binarySearch(unchecked, finding.name()) >= 0;
    }

    /** Whether the old model could not be read, so that nothing is known of what it checked. */
    public boolean hasInvalidOld() {
        return error != null && error.startsWith(Status.INVALID.word() + ":");
    }

    /** Results that an earlier release stored list a property by its name alone. */
    public boolean isNew(Finding finding) {
        return Collections.binarySearch(fresh, finding.name()) >= 0
                || (finding.isCalled(finding.rule()) && Collections.binarySearch(fresh, finding.rule()) >= 0);
    }

    /** Returns the same result with this comparison. */
    public Result addedTo(Result result) {
        return result.labelled(UnaryOperator.identity(), this, result.settings());
    }
}
