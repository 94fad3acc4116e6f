package org.reachline.cli.output;

import com.google.common.base.Suppliers;
import com.google.common.net.UrlEscapers;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.report.AgainstText;
import org.reachline.check.report.JUnitReport;
import org.reachline.check.report.Json;
import org.reachline.check.report.Printable;
import org.reachline.check.report.SweepTable;
import org.reachline.check.report.TextReport;
import org.reachline.check.report.UntoldStepsException;
import org.reachline.check.report.Wording;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cli.exit.ExitCode;
import org.reachline.model.language.ParsedModel;
import org.reachline.platform.memory.JobBudget;

/**
 * Puts a result into all the words that are asked for, after which neither it nor its model is needed. Thread-safe.
 *
 * @param sweep whether its text is a row of a table, and its traces are named after its constants
 * @param page the web page of the cluster that has the job, if any
 */
record ReportWriter(
        Spool spool,
        boolean json,
        boolean junit,
        boolean traces,
        boolean newOnly,
        boolean oneOfSeveral,
        boolean sweep,
        Supplier<Optional<URI>> page) {
    /** @param verdict the exit code that it would have without {@code --new-only} */
    record Report(
            int verdict,
            int exitCode,
            Optional<Spool.Text> out,
            Optional<Spool.Text> err,
            Optional<Spool.Text> news,
            Optional<JUnitReport.Stored> suite,
            Optional<TraceFolder.Traces> traces,
            Optional<SweepTable.Row> row) {}

    /** Stands in for a result that this command cannot show. It has no status, since it says nothing of the job. */
    record Unshown(String model, String job, String error) {}

    Report write(Result result, Supplier<ParsedModel> model) {
        try {
            return new JobBudget().call(() -> tell(result, Suppliers.memoize(model::get)));
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
            return writeWithoutSteps(result, CommandFailures.describe(failure));
        }
    }

    /** Reports a job whose result has arrived, and cannot be read here. */
    Report unread(String job, Throwable failure) {
        return unshown(job, job, "this command cannot read the result: " + CommandFailures.describe(failure));
    }

    /** Only the steps need the model, which may be out of reach, or one that only an earlier release reads. */
    private Report writeWithoutSteps(Result result, String cause) {
        try {
            return tell(result, () -> {
                throw new UntoldStepsException(cause);
            });
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
            List<String> findings =
                    Findings.of(result).stream().map(Finding::name).toList();
            return unshown(
                    result.model(),
                    result.job(),
                    "the result, with %s, cannot be put into words: %s"
                            .formatted(
                                    findings.isEmpty() ? "no finding" : Wording.some(findings),
                                    CommandFailures.describe(failure)));
        }
    }

    private Report tell(Result result, Supplier<ParsedModel> model) {
        // An id that names no job stands in for its model too.
        boolean hasJob = !result.job().isEmpty() && !result.job().equals(result.model());
        String link = page.get()
                .filter(_ -> hasJob)
                .map(root ->
                        root + "#/jobs/" + UrlEscapers.urlPathSegmentEscaper().escape(result.job()))
                .orElse(null);
        Optional<JUnitReport.Stored> suite = keepSuite(() -> JUnitReport.of(result, model, newOnly, link));
        boolean isRow = sweep && !json;
        Optional<Spool.Text> text = isRow
                ? Optional.empty()
                : Optional.of(spool.keep(
                        json
                                ? Json.write(result)
                                : Printable.lines(TextReport.of(result, model, link)) + (oneOfSeveral ? "\n" : "")));
        boolean isError = !json && result instanceof Result.Unanswered;
        return new Report(
                ExitCode.of(result),
                newOnly ? ExitCode.ofNewFindings(result) : ExitCode.of(result),
                isError ? Optional.empty() : text,
                isError
                        ? text
                        : AgainstText.lackOfOldModel(result)
                                .filter(_ -> newOnly)
                                .map(cause ->
                                        spool.keep(Printable.line("reachline: " + result.model() + ": " + cause))),
                json ? Optional.empty() : AgainstText.news(result).map(spool::keep),
                suite,
                traces ? Optional.of(TraceFolder.tracesOf(result, sweep, spool)) : Optional.empty(),
                isRow ? Optional.of(SweepTable.Row.of(result)) : Optional.empty());
    }

    private Report unshown(String model, String job, String error) {
        return new Report(
                ExitCode.NO_VERDICT,
                ExitCode.NO_VERDICT,
                json ? Optional.of(spool.keep(Json.write(new Unshown(model, job, error)))) : Optional.empty(),
                json ? Optional.empty() : Optional.of(spool.keep("reachline: " + model + ": " + error)),
                Optional.empty(),
                keepSuite(() -> JUnitReport.ofError(model, job, error)),
                Optional.empty(),
                Optional.empty());
    }

    private Optional<JUnitReport.Stored> keepSuite(Supplier<JUnitReport> suite) {
        return junit ? Optional.of(suite.get().storeIn(text -> spool.keep(text)::take)) : Optional.empty();
    }
}
