package org.reachline.check;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.reachline.language.Edits;
import org.reachline.language.Sources;

/**
 * How a revision compares with an old model. The lists of findings are sorted.
 *
 * @param modules see {@link Edits#modules}
 * @param edits see {@link Edits#descriptions}
 * @param fresh the findings that the old model is not known to have
 * @param fixed the old model's findings that the revision is known not to have
 * @param error says why the old model has no verdict, so that a finding may be older than it looks
 */
@JsonPropertyOrder({"modules", "edits", "new", "known", "fixed"})
public record Against(
        List<String> modules,
        List<String> edits,
        @JsonProperty("new") List<String> fresh,
        List<String> known,
        List<String> fixed,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String error) {
    /** Whether a result is of a valid model, whose check has ended by itself. */
    public static boolean appliesTo(Result result) {
        return result.status() == Status.COMPLETE
                || result.status() == Status.STOPPED
                || !Findings.of(result).isEmpty();
    }

    /** Adds the comparison to a result that it {@link #appliesTo}. The old model's files are among the sources. */
    public static Result add(Result result, Result old, Sources sources) {
        Set<String> now = new TreeSet<>(Findings.of(result));
        Set<String> before = new TreeSet<>(Findings.of(old));
        Edits edits = old.status() == Status.INVALID
                ? new Edits(List.of(), List.of())
                : Edits.between(requireNonNull(sources.against()), sources);
        Against against = new Against(
                edits.modules(),
                edits.descriptions(),
                List.copyOf(Sets.difference(now, before)),
                List.copyOf(Sets.intersection(now, before)),
                result instanceof Result.Complete ? List.copyOf(Sets.difference(before, now)) : List.of(),
                old instanceof Result.Unanswered none ? none.status().word() + ": " + none.error() : null);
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
                        it.warnings(),
                        it.work(),
                        against);
            case Result.Stopped it -> new Result.Stopped(it.model(), it.job(), it.counterexample(), it.work(), against);
            case Result.Unanswered it ->
                new Result.Unanswered(it.model(), it.job(), it.status(), it.error(), it.counterexamples(), against);
            case Result.Pending it -> it;
        };
    }
}
