package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.report.Json;
import org.reachline.check.report.QueryReport;
import org.reachline.check.report.TextReport;
import org.reachline.cli.checking.Checks;
import org.reachline.cli.checking.Ticket;
import org.reachline.cli.checking.Venue;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.BlockFlags;
import org.reachline.cli.option.CheckFlags;
import org.reachline.cli.option.ConstantValues;
import org.reachline.cli.option.IgnoredToolData;
import org.reachline.cli.output.ProgressLine;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "query",
        customSynopsis = "reachline query [OPTIONS] (MODEL | --job ID) FORMULA",
        description =
                "Count the reachable states that satisfy a formula, and show a trace to one. Or judge one property.",
        footer = HelpNotes.QUERY)
final class QueryCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            arity = "1..2",
            paramLabel = "[MODEL] FORMULA",
            hideParamSyntax = true,
            description =
                    "A .tnces, .pnml or IEC 61499 file, and a CTL formula such as 'in Slow and not EF ctl.idle', a 'live' or a 'leads to'.")
    private List<String> arguments;

    @Option(names = "--job", paramLabel = "ID", description = "Ask about the model of this job, instead of a file.")
    private @Nullable String job;

    @Option(names = "--json", description = "Print the answer as one JSON object, which replay also reads.")
    private boolean json;

    @Mixin
    private ConstantValues constants;

    @Mixin
    private BlockFlags blocks;

    @Mixin
    private IgnoredToolData toolData;

    @Mixin
    private Venue venue;

    @Mixin
    private CheckFlags flags;

    @Override
    public Integer call() throws IOException {
        CheckOptions options = flags.options();
        checkArgument(!options.failFast(), "query needs the whole graph, so it cannot --fail-fast");
        checkArgument(arguments.size() == (job == null ? 2 : 1), "give either a MODEL or --job ID, and then a FORMULA");
        Sources model = job == null ? blocks.collect(Path.of(arguments.getFirst())) : sourcesOf(job);
        Sources sources = constants.addTo(toolData.addTo(model)).withQuery(arguments.getLast());
        Map<String, Integer> values = ModelReader.setConstants(sources);
        ParsedModel parsed = ModelReader.parse(sources);
        ModelReader.setConstants(model)
                .forEach((name, value) -> checkArgument(
                        value.equals(values.get(name)),
                        "the job keeps its own --set %s=%s; for another value, ask about the MODEL",
                        name,
                        model.asked().settings().get(name)));
        try (Checks checks = venue.open(options)) {
            Ticket ticket = checks.start(job == null ? arguments.getFirst() : sources.main(), () -> sources);
            return report(ProgressLine.await(spec.commandLine().getErr(), ticket), parsed);
        }
    }

    private Sources sourcesOf(String id) throws IOException {
        blocks.requireNoneForJob();
        try (ClusterClient client = venue.connection().open()) {
            return client.sources(id);
        }
    }

    private int report(Result result, ParsedModel parsed) {
        PrintWriter out = spec.commandLine().getOut();
        Optional<QueryReport> answer = result instanceof Result.Complete complete
                ? QueryReport.of(
                        complete,
                        arguments.getLast(),
                        parsed.properties().getFirst().claim())
                : Optional.empty();
        if (answer.isPresent()) {
            QueryReport report = answer.orElseThrow();
            out.println(json ? Json.write(report) : report.text(parsed::model));
            return report.undecided().isEmpty() ? ExitCode.CLEAN : ExitCode.NO_VERDICT;
        }
        (json ? out : spec.commandLine().getErr())
                .println(json ? Json.write(result) : TextReport.of(result, parsed::model));
        return result instanceof Result.Complete ? ExitCode.NO_VERDICT : ExitCode.of(result);
    }
}
