package org.reachline.check.report;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.check.ConfigurationVerdict;
import org.reachline.check.Finding;
import org.reachline.check.JobWork;
import org.reachline.check.Result;
import org.reachline.check.Reuse;
import org.reachline.check.RevisionComparison;
import org.reachline.model.Model;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.semantics.warning.Warning;

/** One model's result for a person: the verdict, a table of configurations, counterexamples and warnings. */
public final class TextReport {
    private static final int TOLD_COUNTEREXAMPLES = 3;

    private final List<String> lines = new ArrayList<>();
    private final Supplier<Playback> playback;

    private final @Nullable RevisionComparison against;

    private final @Nullable String link;

    private TextReport(Supplier<ParsedModel> model, @Nullable RevisionComparison against, @Nullable String link) {
        this.link = link;
        this.against = against;
        playback = Suppliers.memoize(() -> new Playback(model.get()));
    }

    /** The model is asked for only if there is a counterexample to tell. */
    public static String of(Result result, Supplier<Model> model) {
        return of(result, () -> new ParsedModel(model.get(), List.of()), null);
    }

    /** Also gives the job's address in the web page, if it has one. */
    public static String of(Result result, Supplier<ParsedModel> model, @Nullable String link) {
        TextReport report = new TextReport(model, result.against(), link);
        report.addComparison(result);
        switch (result) {
            case Result.Judged judged -> report.addJudged(judged);
            case Result.Stopped stopped -> {
                report.lines.add(stopped.model() + ": STOPPED at the first counterexample");
                report.addConditions(stopped);
                report.addShown(stopped.verdicts());
                report.addCounterexamples(stopped);
            }
            case Result.Pending pending ->
                report.lines.add("%s: %s, %s so far%s"
                        .formatted(
                                pending.model(),
                                pending.status().word(),
                                Wording.stored(pending.progress()),
                                pending.error() == null ? "" : "; " + pending.error()));
            case Result.Unanswered unanswered -> {
                report.lines.addAll(of(unanswered).lines().toList());
                report.addConditions(unanswered);
                report.addShown(unanswered.verdicts());
                report.addCounterexamples(unanswered);
            }
        }
        return report.lines.stream().map(Printable::line).collect(Collectors.joining("\n"));
    }

    /** A cause that starts with its file and line stands as it is, so that editors can jump to it. */
    public static String of(Result.Unanswered result) {
        boolean located = result.error().startsWith(result.model() + ":");
        String prefix = located ? "" : result.model() + ": " + result.status().word() + ": ";
        return Printable.line(prefix) + Printable.lines(result.error());
    }

    private void addComparison(Result result) {
        if (against != null) {
            lines.add(result.model() + ": " + AgainstText.verdict(against, result.status()));
            AgainstText.details(against).forEach(line -> lines.add("  " + line));
        }
    }

    private void addJudged(Result.Judged result) {
        lines.add((against == null ? result.model() + ": " : "  In all: ") + VerdictText.of(result));
        lines.add("  " + counts(result) + ", " + work(result.work()));
        addConditions(result);
        if (result.work().graphMissing()) {
            lines.add("  The graph was not kept: the store is too small or could not be written, or the time ran out.");
        }
        lines.add("");
        TextTable table = new TextTable("Configuration", ">States", ">Edges", "Verdict", "Answer");
        ListMultimap<String, Finding> failures = ArrayListMultimap.create();
        result.propertyFailures().forEach(failure -> failures.put(failure.configuration(), Finding.of(failure)));
        ListMultimap<String, String> undecided = ArrayListMultimap.create();
        result.undecided().forEach(open -> undecided.put(open.configuration(), open.name()));
        for (ConfigurationVerdict row : result.configurations()) {
            table.add(
                    row.name(),
                    row.states() == null ? "-" : Wording.number(row.states()),
                    row.edges() == null ? "-" : Wording.number(row.edges()),
                    VerdictText.of(row, failures.get(row.name()), undecided.get(row.name()), result),
                    origin(row.reuse()));
        }
        table.lines().forEach(line -> lines.add("  " + line));
        new PropertiesText(result).lines().forEach(line -> lines.add(line.isEmpty() ? line : "  " + line));
        if (!result.undecided().isEmpty()) {
            lines.add("");
            Wording.someLines(result.undecided()).forEach(line -> lines.add("  " + line));
        }
        addCounterexamples(result);
        addWarnings(result.warnings());
        addLimitsOfProofs(result);
    }

    private void addConditions(Result result) {
        VerdictText.conditions(result).forEach(line -> lines.add("  " + line));
        if (link != null) {
            lines.add("  Job " + result.job() + ": " + link);
        }
    }

    private void addShown(@Nullable VerdictsSoFar shown) {
        if (shown == null) {
            return;
        }
        lines.add(String.format(
                Locale.ROOT,
                "  Verdicts until then: %,d passed, %,d failed, %,d open",
                shown.passed(),
                shown.failed(),
                shown.open()));
        if (!shown.findings().isEmpty()) {
            lines.add("  FAILS: " + Wording.some(shown.findings()));
        }
        if (!shown.holding().isEmpty()) {
            lines.add("  Holds: " + Wording.some(shown.holding()));
        }
    }

    private static String counts(Result.Judged result) {
        return switch (result) {
            case Result.Complete complete ->
                Wording.count(complete.states(), "state")
                        + (complete.edges() == null ? "" : ", " + Wording.count(complete.edges(), "edge"));
            case Result.Decided decided ->
                decided.error() == null
                        ? "Decided without counting the states"
                        : "The count has failed (" + decided.error() + ")";
        };
    }

    private void addLimitsOfProofs(Result.Judged result) {
        List<String> places = result instanceof Result.Decided decided
                ? decided.configurations().stream()
                        .flatMap(row -> row.notShownBounded().stream())
                        .distinct()
                        .toList()
                : List.of();
        if (!places.isEmpty() || !result.unjudgedWarnings().isEmpty()) {
            lines.add("");
        }
        if (!result.unjudgedWarnings().isEmpty()) {
            lines.add((result instanceof Result.Decided
                            ? "  Warnings that only a count can settle: "
                            : "  Warnings that are not settled: ")
                    + String.join(", ", result.unjudgedWarnings()));
        }
        if (!places.isEmpty()) {
            lines.add("  Places that were not shown to be bounded: " + Wording.some(places));
        }
    }

    private void addCounterexamples(Result result) {
        CounterexampleText.tell(AgainstText.newCounterexamples(result), TOLD_COUNTEREXAMPLES, playback)
                .forEach(line -> lines.add(line.isEmpty() ? line : "  " + line));
    }

    private void addWarnings(List<Warning> warnings) {
        if (!warnings.isEmpty()) {
            lines.add("");
            lines.add("  Warnings:");
        }
        Wording.someLines(warnings).forEach(line -> lines.add("    " + line));
    }

    private static String work(JobWork work) {
        String resumed = work.resumedStates() == 0
                ? ""
                : ", " + Wording.count(work.resumedStates(), "state") + " from a checkpoint";
        String saved = work.savedCpuSeconds() < 1
                ? ""
                : String.format(Locale.ROOT, ", reuse saved %,.0f s of processor time", work.savedCpuSeconds());
        return String.format(Locale.ROOT, "%.2f s%s%s", work.seconds(), resumed, saved);
    }

    private static String origin(Reuse reuse) {
        return switch (reuse.source()) {
            case NONE -> "";
            case STORED -> "reused";
            case PROVED ->
                "decided" + (reuse.reused().isEmpty() ? "" : " (reused: " + Wording.some(reuse.reused()) + ")");
            case COMPOSED -> "composed" + changes(reuse);
            case EXPLORED -> "explored" + changes(reuse);
        };
    }

    private static String changes(Reuse reuse) {
        return reuse.changed().isEmpty() ? "" : " (not checked before: " + Wording.some(reuse.changed()) + ")";
    }
}
