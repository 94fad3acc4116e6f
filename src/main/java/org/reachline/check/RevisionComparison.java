package org.reachline.check;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.Edits;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.semantics.warning.Rewording;
import org.reachline.semantics.warning.Warning;

/**
 * How a revision compares with an old model. The lists of findings are sorted.
 *
 * @param modules see {@link Edits#modules}
 * @param edits see {@link Edits#descriptions}
 * @param fresh the findings that the old model is not known to have
 * @param fixed the old model's findings that the revision is known not to have
 * @param unchecked the old model's findings that the result says nothing about
 * @param newWarnings the warnings that the old model is not known to have, each with only its new subjects
 * @param weakened where the revision asks less of itself, in words
 * @param undecided what the revision's check has left undecided, named as findings are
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
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String error) {
    /** Whether the revision has broken anything. */
    public enum Verdict {
        NOTHING_NEW,
        NEW,
        /** Its findings may be old ones, its check ended early or left something undecided, or it checks less than the old model. */
        UNSURE
    }

    /** Results that an earlier release stored lack the last four lists. */
    public RevisionComparison {
        unchecked = Objects.requireNonNullElse(unchecked, List.of());
        newWarnings = Objects.requireNonNullElse(newWarnings, List.of());
        weakened = Objects.requireNonNullElse(weakened, List.of());
        undecided = Objects.requireNonNullElse(undecided, List.of());
    }

    /** Returns what the comparison shows, given the status of its result. */
    public Verdict verdict(Status status) {
        if (!fresh.isEmpty()) {
            return error == null ? Verdict.NEW : Verdict.UNSURE;
        }
        return status == Status.COMPLETE
                        && unchecked.isEmpty()
                        && undecided.isEmpty()
                        && weakened.isEmpty()
                        && !hasInvalidOld()
                ? Verdict.NOTHING_NEW
                : Verdict.UNSURE;
    }

    public RevisionComparison withUndecided(List<String> names) {
        return new RevisionComparison(
                modules, edits, fresh, known, fixed, unchecked, newWarnings, weakened, names, error);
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

    /** Whether a result is of a valid model, whose check has ended by itself. */
    public static boolean appliesTo(Result result) {
        return result.status() == Status.COMPLETE
                || result.status() == Status.STOPPED
                || result.status() == Status.FAILED;
    }

    /** Adds the comparison to a result that it {@link #appliesTo}. The old model's files are among the sources. */
    public static Result add(Result result, Result old, Sources sources) {
        Set<Finding> now = Set.copyOf(Findings.of(result));
        Set<Finding> before = Set.copyOf(Findings.of(old));
        Set<Finding> gone = Sets.difference(before, now);
        ParsedModel revised = ModelReader.parse(sources);
        Set<Finding> fixed = Set.of();
        List<String> weakened = List.of();
        Edits edits = Edits.NONE;
        if (old.status() != Status.INVALID) {
            edits = Edits.between(requireNonNull(sources.against()), sources);
            ParsedModel oldModel = ModelReader.parse(requireNonNull(sources.against()));
            Weakenings weakenings = Weakenings.between(oldModel, old, revised, result, edits);
            weakened = weakenings.lines();
            if (result instanceof Result.Complete complete) {
                Set<Finding> asked = Sets.difference(gone, weakenings.unasked());
                fixed = Set.copyOf(Sets.filter(asked, new Coverage(complete, old, revised)::rulesOut));
            }
        }
        RevisionComparison against = new RevisionComparison(
                edits.modules(),
                edits.descriptions(),
                names(Sets.difference(now, before)),
                names(Sets.intersection(now, before)),
                names(fixed),
                names(Sets.difference(gone, fixed)),
                newAmong(warnings(result), warnings(old), new Rewording(revised)),
                weakened,
                result instanceof Result.Complete complete ? complete.undecidedNames() : List.of(),
                doubtAbout(old, Sets.difference(now, before)));
        return against.addedTo(result);
    }

    /** Returns why all of some findings, which the old model's result lacks, may be old all the same. */
    private static @Nullable String doubtAbout(Result old, Set<Finding> fresh) {
        if (old instanceof Result.Complete earlier
                && !fresh.isEmpty()
                && earlier.undecidedNames().containsAll(names(fresh))) {
            return "undecided: " + String.join(", ", names(fresh));
        }
        return old instanceof Result.Unanswered none ? none.status().word() + ": " + none.error() : null;
    }

    private static List<String> names(Set<Finding> findings) {
        return findings.stream().map(Finding::name).sorted().toList();
    }

    private static List<Warning> warnings(Result result) {
        return result instanceof Result.Complete complete ? complete.warnings() : List.of();
    }

    private static List<Warning> newAmong(List<Warning> warnings, List<Warning> old, Rewording rewording) {
        SetMultimap<Warning.Kind, Warning.Subject> known = HashMultimap.create();
        old.forEach(warning -> known.putAll(warning.kind(), warning.subjects()));
        return warnings.stream()
                .flatMap(warning -> rewording
                        .about(
                                warning,
                                warning.subjects().stream()
                                        .filter(subject -> !known.containsEntry(warning.kind(), subject))
                                        .toList())
                        .stream())
                .toList();
    }

    private Result addedTo(Result result) {
        return switch (result) {
            case Result.Complete it ->
                new Result.Complete(
                        it.model(),
                        it.job(),
                        it.states(),
                        it.edges(),
                        it.deadlock(),
                        it.configurations(),
                        it.properties(),
                        it.undecided(),
                        it.warnings(),
                        it.work(),
                        this);
            case Result.Stopped it -> new Result.Stopped(it.model(), it.job(), it.counterexample(), it.work(), this);
            case Result.Unanswered it ->
                new Result.Unanswered(it.model(), it.job(), it.status(), it.error(), it.counterexamples(), this);
            case Result.Pending it -> it;
        };
    }
}
