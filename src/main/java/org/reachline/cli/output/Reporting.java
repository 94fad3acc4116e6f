package org.reachline.cli.output;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.check.report.JUnitReport;
import org.reachline.check.report.SweepTable;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.checking.Submitter;
import org.reachline.cli.checking.Ticket;
import org.reachline.cli.checking.Variant;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.output.ReportWriter.Report;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.UnavailableException;
import org.reachline.platform.concurrent.Completions;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that say how results are reported, and the loop that reports them. */
public final class Reporting {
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

    /** The jobs in their order, if they vary constants and so get a table in place of their reports. */
    private @Nullable List<Variant> sweep;

    /** The web page of the cluster that has the jobs. */
    private Supplier<Optional<URI>> page = Optional::empty;

    public void asSweep(List<Variant> variants) {
        sweep = variants;
    }

    /** Gives each job's report a link to its place in a cluster's web page. */
    public void linkTo(Supplier<Optional<URI>> clusterPage) {
        page = clusterPage;
    }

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
     * Starts on each model once the outputs are known to be writable, prints the results in order, and returns the exit
     * code.
     */
    public <T> int report(CommandLine command, List<T> models, Function<T, Ticket> start) throws IOException {
        return report(command, models, start, _ -> Submitter.user());
    }

    /**
     * The same for jobs that may be those of others. {@code ownerOfJob} takes a job's id.
     * Only the ticket of a job that is given by its id may fail.
     */
    public <T> int report(
            CommandLine command, List<T> jobs, Function<T, Ticket> start, UnaryOperator<String> ownerOfJob)
            throws IOException {
        TraceFolder traceFolder = traces == null ? null : new TraceFolder(traces, ownerOfJob);
        try (Spool spool = new Spool();
                OutputFile junitFile = junit == null ? null : new OutputFile(junit, OutputKind.JUNIT)) {
            ReportWriter writer = new ReportWriter(
                    spool, json, junit != null, traces != null, newOnly, jobs.size() > 1, sweep != null, page);
            TicketTally tally = new TicketTally(jobs.size());
            Queue<CompletableFuture<Report>> reports = new ArrayDeque<>();
            jobs.forEach(job -> reports.add(writeWhenDone(job.toString(), start.apply(job), writer, tally)));
            Multiset<Integer> verdicts = HashMultiset.create();
            int exitCode = ExitCode.CLEAN;
            List<Spool.Text> news = new ArrayList<>();
            List<JUnitReport.Stored> suites = new ArrayList<>();
            Map<Path, SweepTable> tables = new LinkedHashMap<>();
            try (ProgressLine progress = ProgressLine.of(command.getErr(), tally)) {
                while (!reports.isEmpty()) {
                    Report report = reports.remove().join();
                    if (traceFolder != null && report.traces().isPresent()) {
                        try {
                            traceFolder.write(report.traces().orElseThrow());
                        } catch (IOException | UnavailableException e) {
                            exitCode = Math.max(exitCode, CommandFailures.report(e, command.getErr()));
                        }
                    }
                    report.suite().ifPresent(suites::add);
                    report.news().ifPresent(news::add);
                    report.err().ifPresent(text -> progress.print(command.getErr(), text.take()));
                    report.out().ifPresent(text -> progress.print(command.getOut(), text.take()));
                    if (sweep != null && report.row().isPresent()) {
                        Variant variant = sweep.get(verdicts.size());
                        tables.computeIfAbsent(variant.model(), _ -> new SweepTable())
                                .add(variant.varied(), report.row().orElseThrow());
                    }
                    verdicts.add(report.verdict());
                    exitCode = Math.max(exitCode, report.exitCode());
                }
            }
            tables.values().forEach(table -> table.lines().forEach(command.getOut()::println));
            if (junitFile != null) {
                JUnitReport.writeXml(suites, junitFile.stream());
                junitFile.commit();
            }
            if (!json && verdicts.size() > 1) {
                news.forEach(line -> command.getOut().println(line.take()));
                command.getOut().println(summary(verdicts, sweep == null ? "models" : "results"));
            }
            return exitCode;
        }
    }

    /** Each report is written when its result arrives, so that no result is kept behind the slowest model. A lost cluster ends the command. */
    private static CompletableFuture<Report> writeWhenDone(
            String job, Ticket ticket, ReportWriter writer, TicketTally tally) {
        tally.add(ticket, job);
        return ticket.result().handle((result, failure) -> {
            tally.end(ticket, result);
            if (failure == null) {
                return writer.write(result, ticket.model());
            }
            Throwable cause = Completions.unwrap(failure);
            if (cause instanceof UnavailableException || cause instanceof RefusedException) {
                throw new CompletionException(cause);
            }
            return writer.unread(job, cause);
        });
    }

    private static String summary(Multiset<Integer> exitCodes, String noun) {
        return "%s %s: %s ok, %s with a deadlock or violation, %s invalid, %s without a verdict"
                .formatted(
                        exitCodes.size(),
                        noun,
                        exitCodes.count(ExitCode.CLEAN),
                        exitCodes.count(ExitCode.FOUND),
                        exitCodes.count(ExitCode.BAD_INPUT),
                        exitCodes.count(ExitCode.NO_VERDICT));
    }
}
