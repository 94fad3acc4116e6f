package org.reachline.cli.output;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.report.AgainstText;
import org.reachline.check.report.JUnitReport;
import org.reachline.check.report.Json;
import org.reachline.check.report.TextReport;
import org.reachline.check.report.UntoldStepsException;
import org.reachline.check.report.Wording;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.checking.Ticket;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cluster.UnavailableException;
import org.reachline.model.Model;
import org.reachline.model.task.Progress;
import org.reachline.platform.concurrent.ThreadPools;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that say how results are reported, and the loop that reports them. */
public final class Reporting {
    static final Supplier<Model> NO_MODEL = () -> {
        throw new IllegalStateException("a result without counterexamples needs no model");
    };

    private static final int MOST_WRITERS = 4;

    @Option(names = "--json", description = "Print one JSON object a model, one a line, in the order given.")
    private boolean json;

    @Option(
            names = "--traces",
            paramLabel = "DIR",
            description = "Also write each counterexample as a file that replay reads.")
    private @Nullable Path traces;

    @Option(names = EarlierReports.OPTION, paramLabel = "FILE", description = "Also write the results as JUnit XML.")
    private @Nullable Path junit;

    @Option(
            names = "--new-only",
            description =
                    "With --against: known findings do not count towards the exit code. An unsure comparison exits 3.")
    private boolean newOnly;

    public boolean newOnly() {
        return newOnly;
    }

    /**
     * Refuses outputs that would destroy a file. It replaces an earlier JUnit file by an error, which stays if the command ends in any way
     * before its results, also by that refusal.
     */
    public void begin(InputFiles inputs) throws IOException {
        boolean replaced = junit != null && EarlierReports.replaceIfReport(junit);
        OutputPlan plan = new OutputPlan(inputs);
        if (traces != null) {
            plan.addFolder("--traces", traces, TraceFolder::mayWrite);
        }
        if (junit != null) {
            plan.addFile(EarlierReports.OPTION, junit, OutputKind.JUNIT);
            if (!replaced) {
                EarlierReports.replace(junit);
            }
        }
    }

    /**
     * Starts the work once the outputs are known to be writable, prints its results in order, and returns the exit
     * code.
     */
    public int report(CommandLine command, Supplier<List<Ticket>> work) throws IOException {
        return report(command, work, _ -> "");
    }

    /** The same for jobs that may be those of others. {@code otherOwner} names that one, and is empty for the user's own. */
    public int report(CommandLine command, Supplier<List<Ticket>> work, Function<Result, String> otherOwner)
            throws IOException {
        TraceFolder traceFolder = traces == null ? null : new TraceFolder(traces, otherOwner);
        ExecutorService writers = ThreadPools.queueing(
                "report-", Math.min(MOST_WRITERS, Runtime.getRuntime().availableProcessors()));
        try (OutputFile junitFile = junit == null ? null : new OutputFile(junit, OutputKind.JUNIT)) {
            Queue<CompletableFuture<Report>> reports = new ArrayDeque<>();
            List<Ticket> tickets = writeWhenDone(work.get(), reports, writers);
            Multiset<Integer> exitCodes = HashMultiset.create();
            int exitCode = ExitCode.CLEAN;
            List<String> news = new ArrayList<>();
            List<JUnitReport> suites = new ArrayList<>();
            try (ProgressLine progress = ProgressLine.of(command.getErr(), tickets)) {
                while (!reports.isEmpty()) {
                    Report report = reports.remove().join();
                    if (traceFolder != null) {
                        try {
                            traceFolder.write(report.result());
                        } catch (IOException | UnavailableException e) {
                            exitCode = Math.max(exitCode, CommandFailures.report(e, command.getErr()));
                        }
                    }
                    report.suite().ifPresent(suites::add);
                    AgainstText.news(report.result()).ifPresent(news::add);
                    boolean isError = !json && report.result() instanceof Result.Unanswered;
                    progress.print(isError ? command.getErr() : command.getOut(), report.text());
                    exitCodes.add(ExitCode.of(report.result()));
                    exitCode = Math.max(
                            exitCode, newOnly ? ExitCode.ofNewFindings(report.result()) : ExitCode.of(report.result()));
                }
            }
            if (junitFile != null) {
                junitFile.stream().write(JUnitReport.toXml(suites));
                junitFile.commit();
            }
            if (!json && exitCodes.size() > 1) {
                news.forEach(command.getOut()::println);
                command.getOut().println(summary(exitCodes));
            }
            return exitCode;
        } finally {
            writers.shutdownNow();
        }
    }

    /** Returns tickets that show only the progress, so that a model's files are let go once its report is written. */
    private List<Ticket> writeWhenDone(
            List<Ticket> tickets, Queue<CompletableFuture<Report>> reports, ExecutorService writers) {
        boolean several = tickets.size() > 1;
        List<Ticket> shown = new ArrayList<>();
        for (Ticket ticket : tickets) {
            AtomicReference<Supplier<Progress>> progress = new AtomicReference<>(ticket.progress());
            reports.add(ticket.result()
                    .thenApplyAsync(
                            result -> {
                                progress.set(
                                        Suppliers.ofInstance(ticket.progress().get()));
                                return write(result, ticket, several);
                            },
                            writers));
            shown.add(new Ticket(
                    ticket.result(), () -> requireNonNull(progress.get()).get(), NO_MODEL));
        }
        return shown;
    }

    private record Report(Result result, String text, Optional<JUnitReport> suite) {}

    /** Each report is written when its result arrives, so that none is left to write behind the slowest model. */
    private Report write(Result result, Ticket ticket, boolean oneOfSeveral) {
        try {
            return write(result, Suppliers.memoize(ticket.model()::get), oneOfSeveral);
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
            return writeWithoutSteps(result, causeOf(failure, result), oneOfSeveral);
        }
    }

    /** Only the steps need the model, which may be out of reach, or one that only an earlier release reads. */
    private Report writeWithoutSteps(Result result, String cause, boolean oneOfSeveral) {
        try {
            Supplier<Model> none = () -> {
                throw new UntoldStepsException(cause);
            };
            return write(result, none, oneOfSeveral);
        } catch (RuntimeException | OutOfMemoryError | StackOverflowError failure) {
            List<String> findings =
                    Findings.of(result).stream().map(Finding::name).toList();
            String error = "the result, with %s, cannot be put into words: %s"
                    .formatted(findings.isEmpty() ? "no finding" : Wording.some(findings), causeOf(failure, result));
            Result failed = new Result.Unanswered(result.model(), result.job(), Status.FAILED, error);
            return write(failed, NO_MODEL, oneOfSeveral);
        }
    }

    private static String causeOf(Throwable failure, Result result) {
        return CommandFailures.asResult(result.model(), result.job(), failure).error();
    }

    private Report write(Result result, Supplier<Model> model, boolean oneOfSeveral) {
        return new Report(
                result,
                json ? Json.write(result) : TextReport.of(result, model) + (oneOfSeveral ? "\n" : ""),
                junit == null ? Optional.empty() : Optional.of(JUnitReport.of(result, model, newOnly)));
    }

    private static String summary(Multiset<Integer> exitCodes) {
        return "%s models: %s ok, %s with a deadlock or violation, %s invalid, %s without a verdict"
                .formatted(
                        exitCodes.size(),
                        exitCodes.count(ExitCode.CLEAN),
                        exitCodes.count(ExitCode.FOUND),
                        exitCodes.count(ExitCode.BAD_INPUT),
                        exitCodes.count(ExitCode.NO_VERDICT));
    }
}
