package org.reachline.cli.output;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.cli.checking.Ticket;
import org.reachline.cli.exit.ExitCode;
import org.reachline.model.Model;
import org.reachline.report.JUnitReport;
import org.reachline.report.Json;
import org.reachline.report.TextReport;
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

    @Option(names = "--junit", paramLabel = "FILE", description = "Also write the results as JUnit XML.")
    private @Nullable Path junit;

    /**
     * Starts the work once the outputs are known to be writable, prints its results in order, and returns the exit
     * code.
     */
    public int report(CommandLine command, Supplier<List<Ticket>> work) throws IOException {
        TraceFolder traceFolder = traces == null ? null : new TraceFolder(traces);
        JUnitReport suites = new JUnitReport();
        try (OutputFile junitFile = junit == null ? null : new OutputFile(junit)) {
            Multiset<Integer> exitCodes = print(command, work.get(), (result, model) -> {
                if (traceFolder != null) {
                    traceFolder.write(result);
                }
                if (junitFile != null) {
                    suites.add(result, model);
                }
            });
            if (junitFile != null) {
                junitFile.stream().write(suites.toXml());
                junitFile.commit();
            }
            if (!json && exitCodes.size() > 1) {
                command.getOut().println(summary(exitCodes));
            }
            return Collections.max(exitCodes);
        }
    }

    private interface Recorder {
        void record(Result result, Supplier<Model> model) throws IOException;
    }

    private Multiset<Integer> print(CommandLine command, List<Ticket> tickets, Recorder recorder) throws IOException {
        Multiset<Integer> exitCodes = HashMultiset.create();
        try (ProgressLine progress = ProgressLine.of(command.getErr(), tickets)) {
            for (Ticket ticket : tickets) {
                Result result = ticket.result().join();
                Supplier<Model> model = Suppliers.memoize(ticket.model()::get);
                recorder.record(result, model);
                PrintWriter stream = !json && result instanceof Result.Unanswered ? command.getErr() : command.getOut();
                progress.print(
                        stream,
                        json ? Json.write(result) : TextReport.of(result, model) + (tickets.size() > 1 ? "\n" : ""));
                exitCodes.add(ExitCode.of(result));
            }
        }
        return exitCodes;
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
