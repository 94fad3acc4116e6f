package org.reachline.check.comparison;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.Status;
import org.reachline.model.language.Edits;
import org.reachline.model.language.OldModel;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Questions;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.warning.Rewording;
import org.reachline.semantics.warning.Warning;

/**
 * Compares a revision with an old model. No obligation may go ({@link Weakenings}) or become easier to meet ({@link PropertyEasings},
 * {@link NewLoops}), and a finding is known only if its line is unchanged ({@link FindingLines}). Names match exactly, unless the two
 * are the {@link SameModel}, or a {@link RenamedOldModel} stands in for the old one.
 */
public final class RevisionComparer {
    /** However short the time limit, a comparison may take this long. */
    private static final long LEAST_MILLIS = 10_000;

    private final CheckedModel revised;
    private final Result oldResult;
    private final Set<Finding> now;
    private final Set<Finding> before;

    private RevisionComparer(CheckedModel revised, Result oldResult) {
        this.revised = revised;
        this.oldResult = oldResult;
        now = new HashSet<>(Findings.of(revised.result));
        before = new HashSet<>(Findings.of(oldResult));
    }

    /** Whether a result is of a valid model, whose check has ended by itself. */
    public static boolean appliesTo(Result result) {
        return result.status().hasVerdicts() || result.status() == Status.STOPPED || result.status() == Status.FAILED;
    }

    /** Checks a further model for the same job. */
    public interface Checker {
        CompletableFuture<Result> check(Supplier<ParsedModel> model, CheckOptions options);
    }

    /**
     * Adds the comparison to a result that it {@link #appliesTo}. The old model's files are among the sources. Past the job's time
     * limit, the result keeps its own verdicts.
     *
     * @param steps does all the work but the checks
     */
    public static CompletableFuture<Result> add(
            Result result, Result old, Sources sources, CheckOptions options, Checker checker, Executor steps) {
        return CompletableFuture.completedFuture(result)
                .thenComposeAsync(
                        own -> addUnless(
                                overdue(options),
                                options.timeLimitError(),
                                own,
                                () -> compare(own, old, sources, new FurtherChecks(checker, options, steps))),
                        steps);
    }

    static CompletableFuture<Result> compare(Result result, Result old, Sources sources, FurtherChecks further) {
        RevisionComparer comparer = new RevisionComparer(new CheckedModel(sources, result), old);
        Questions asked = sources.asked();
        CompletableFuture<RevisionComparison> comparison = old.status() == Status.INVALID
                ? CompletableFuture.completedFuture(comparer.withNothing())
                : comparer.with(new CheckedModel(OldModel.of(sources), old), asked.accept(), further);
        return comparison.thenApply(made -> (asked.knownByName() ? made.knownByName() : made).addedTo(result));
    }

    private static BooleanSupplier overdue(CheckOptions options) {
        return options.timeLimitMillis() > 0
                ? Interruption.after(Duration.ofMillis(Math.max(options.timeLimitMillis(), LEAST_MILLIS)))
                : () -> false;
    }

    static CompletableFuture<Result> addUnless(
            BooleanSupplier overdue, String cause, Result result, Supplier<CompletableFuture<Result>> compared) {
        try {
            return Interruption.call(overdue, compared);
        } catch (CancellationException interrupted) {
            Interruption.poll();
            return CompletableFuture.completedFuture(uncompared(result, cause));
        }
    }

    /** Adds a comparison that vouches for nothing. */
    public static Result uncompared(Result result, String cause) {
        return RevisionComparison.unfinished(names(Set.copyOf(Findings.of(result))), cause)
                .addedTo(result);
    }

    private RevisionComparison withNothing() {
        List<String> none = List.of();
        return new RevisionComparison(
                none,
                none,
                names(now),
                none,
                none,
                none,
                revised.warnings(),
                none,
                revised.undecidedNames(),
                none,
                List.of(),
                List.of(),
                none,
                doubt(now));
    }

    private CompletableFuture<RevisionComparison> with(CheckedModel old, List<String> accept, FurtherChecks further) {
        Difference byName = Difference.between(old, revised, List.of());
        Optional<RenamedOldModel> guess = RenamedOldModel.find(old, revised);
        if (guess.isEmpty()
                || byName.same
                || (before.containsAll(now) && byName.weakenings.losses().isEmpty())) {
            return with(
                    old,
                    guess.map(renamed -> byName.toldAs(renamed.editsTo(revised)))
                            .orElse(byName),
                    accept,
                    further);
        }
        return guess.get()
                .checked(further)
                .thenCompose(found -> found.map(renamed -> new RevisionComparer(revised, renamed.model().result)
                                .with(
                                        renamed.model(),
                                        Difference.between(renamed.model(), revised, renamed.renames()),
                                        accept,
                                        further))
                        .orElseGet(() -> with(old, byName, accept, further)));
    }

    /** What the texts of two models show. */
    private record Difference(Edits edits, boolean same, Weakenings weakenings) {
        static Difference between(CheckedModel old, CheckedModel revised, List<String> renames) {
            Edits edits = Edits.between(old.text, revised.text);
            boolean same = SameModel.test(old, revised);
            return new Difference(edits.after(renames), same, new Weakenings(old, revised, edits, same));
        }

        /** Takes another account of the edits, if that is shorter. */
        Difference toldAs(Edits others) {
            return others.descriptions().size() < edits.descriptions().size()
                    ? new Difference(others, same, weakenings)
                    : this;
        }
    }

    private CompletableFuture<RevisionComparison> with(
            CheckedModel old, Difference difference, List<String> accept, FurtherChecks further) {
        Edits edits = difference.edits;
        boolean same = difference.same;
        Weakenings weakenings = difference.weakenings;
        Set<Finding> fresh = lacking(now, before, RevisionComparer::sortOf, same);
        Set<Finding> gone = lacking(before, now, RevisionComparer::sortOf, same);
        Set<Finding> shared = Sets.difference(now, fresh);
        Set<Finding> lineChanged = same ? Set.of() : FindingLines.changed(shared, old, revised);
        List<Warning> newWarnings = newWarnings(old, same);
        boolean mayPass = revised.isJudged()
                && fresh.isEmpty()
                && revised.undecidedNames().isEmpty();
        CompletableFuture<List<Loss>> easings =
                mayPass && !same ? easings(old, further) : CompletableFuture.completedFuture(List.of());
        return easings.thenApply(eased -> {
            Acceptances acceptances = new Acceptances(
                    accept,
                    Stream.concat(weakenings.losses().stream(), eased.stream()).toList(),
                    old);
            Set<Finding> fixed = fixed(Sets.difference(gone, weakenings.unasked()), eased);
            Set<Finding> unsought = Sets.filter(Sets.difference(gone, fixed), finding -> !acceptances.excuse(finding));
            return new RevisionComparison(
                    edits.modules(),
                    edits.descriptions(),
                    names(fresh),
                    names(Sets.difference(shared, lineChanged)),
                    names(fixed),
                    names(Sets.union(unsought, lineChanged)),
                    newWarnings,
                    Loss.lines(acceptances.remaining()),
                    revised.undecidedNames(),
                    names(lineChanged),
                    same || !Objects.equals(old.model().unit(), revised.model().unit())
                            ? List.of()
                            : grown(old, weakenings.unasked()),
                    acceptances.given(),
                    acceptances.suggested(),
                    doubt(fresh));
        });
    }

    /** Asks one thing after another, so that the job never has more than one check under way. */
    private CompletableFuture<List<Loss>> easings(CheckedModel old, FurtherChecks further) {
        PropertyEasings properties = new PropertyEasings(old, revised);
        CompletableFuture<List<Loss>> all = revised.isControllerAlone()
                ? CompletableFuture.completedFuture(List.of())
                : new NewLoops(old, revised, further).losses();
        CutWaits cuts = new CutWaits(old, revised, further);
        for (Easing easing : List.of(
                new StoppedCharts(old, revised, further),
                new Vacuity(further),
                new NeedOfFairness(further),
                cuts,
                new LostResponses(cuts, further))) {
            all = all.thenCompose(first -> properties
                    .losses(easing, easing instanceof LostResponses ? first : List.of())
                    .thenApply(
                            more -> Stream.concat(first.stream(), more.stream()).toList()));
        }
        return all;
    }

    private Set<Finding> fixed(Set<Finding> stillAsked, List<Loss> eased) {
        if (!(revised.result instanceof Result.Judged judged)) {
            return Set.of();
        }
        FindingCoverage coverage = new FindingCoverage(judged, oldResult, revised.parsed);
        return stillAsked.stream()
                .filter(finding ->
                        coverage.rulesOut(finding) && eased.stream().noneMatch(loss -> loss.mayHide(finding)))
                .collect(Collectors.toSet());
    }

    /** A value that is left out has no bound, unless the property now asks something else or was not measured. */
    private List<RevisionComparison.Growth> grown(CheckedModel old, Set<Finding> unasked) {

        Map<String, BigInteger> earlier = new HashMap<>();
        for (PropertyResult property : old.properties()) {
            if (property.value() != null) {
                earlier.put(property.title(), property.value());
            }
        }
        List<RevisionComparison.Growth> grown = new ArrayList<>();
        for (PropertyResult property : revised.properties()) {
            BigInteger from = earlier.get(property.title());
            BigInteger to = property.value();
            boolean unbounded = revised.hasMeasured(property) && !unasked.contains(Finding.of(property));
            if (from != null && (to == null ? unbounded : to.compareTo(from) > 0)) {
                grown.add(new RevisionComparison.Growth(
                        property.name(), property.configuration(), from, to, property.unit()));
            }
        }
        return grown;
    }

    /**
     * Returns those of one model's findings or warnings that the other's lack by name. If both are the same model, names
     * tell nothing, and it lacks none of a sort unless it has fewer of them: its check ended early, or its text differs.
     */
    private static <T> Set<T> lacking(Set<T> these, Set<T> others, Function<T, Object> sort, boolean sameModel) {
        Multiset<Object> surplus = Multisets.difference(
                HashMultiset.create(these.stream().map(sort).toList()),
                HashMultiset.create(others.stream().map(sort).toList()));
        return these.stream()
                .filter(one -> !others.contains(one) && (!sameModel || surplus.contains(sort.apply(one))))
                .collect(Collectors.toSet());
    }

    /** Leaves out every name that a model gives. */
    private static Object sortOf(Finding finding) {
        return finding.kind() == Counterexample.Kind.INVARIANT || finding.isOwnProperty()
                ? finding.kind()
                : finding.rule();
    }

    private List<Warning> newWarnings(CheckedModel old, boolean sameModel) {
        Set<Warned> fresh = lacking(Warned.in(revised), Warned.in(old), Warned::kind, sameModel);
        Rewording rewording = new Rewording(revised.parsed);
        return revised.warnings().stream()
                .flatMap(warning -> rewording
                        .about(
                                warning,
                                warning.subjects().stream()
                                        .filter(subject -> fresh.contains(new Warned(warning.kind(), subject)))
                                        .toList())
                        .stream())
                .toList();
    }

    private record Warned(Warning.Kind kind, Warning.Subject subject) {
        static Set<Warned> in(CheckedModel side) {
            return side.warnings().stream()
                    .flatMap(warning -> warning.subjects().stream().map(subject -> new Warned(warning.kind(), subject)))
                    .collect(Collectors.toSet());
        }
    }

    /**
     * Returns why the old model has no verdict, or none on any of some findings that its result lacks. Without such findings, it names the
     * properties whose values cannot be compared.
     */
    private @Nullable String doubt(Set<Finding> fresh) {
        if (oldResult instanceof Result.Judged earlier) {
            Set<String> undecided = Set.copyOf(earlier.undecidedNames());
            List<String> open = fresh.isEmpty() ? ownPropertiesAmong(undecided) : names(fresh);
            return !open.isEmpty() && undecided.containsAll(open) ? "undecided: " + String.join(", ", open) : null;
        }
        return oldResult instanceof Result.Unanswered none ? none.status().word() + ": " + none.error() : null;
    }

    private List<String> ownPropertiesAmong(Set<String> wanted) {
        return names(revised.properties().stream()
                .map(Finding::of)
                .filter(property -> property.isOwnProperty() && wanted.contains(property.name()))
                .collect(Collectors.toSet()));
    }

    private static List<String> names(Set<Finding> findings) {
        return findings.stream().map(Finding::name).sorted().toList();
    }
}
