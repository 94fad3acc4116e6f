package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.report.Endings;
import org.reachline.check.report.InstanceFilter;
import org.reachline.check.report.Markings;
import org.reachline.check.report.Playback;
import org.reachline.check.report.Printable;
import org.reachline.check.report.PropertyReplay;
import org.reachline.check.report.Step;
import org.reachline.check.report.TimingChart;
import org.reachline.check.report.Wording;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.checking.TraceInput;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.BlockFlags;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cli.option.ConstantValues;
import org.reachline.cli.option.FormulaFile;
import org.reachline.cli.output.OutputKind;
import org.reachline.cli.output.SingleOutput;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.Claim;
import org.reachline.model.InstancePaths;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "replay",
        customSynopsis = "reachline replay [OPTIONS] (MODEL TRACE | --job ID [TRACE])",
        description =
                "Fire a trace with the plain interpreter and show each state. Exits with 1 if the trace does not hold, and with 3 if that cannot be told.")
final class ReplayCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(
            arity = "0..2",
            paramLabel = "MODEL TRACE",
            hideParamSyntax = true,
            description = "A .tnces, .pnml or IEC 61499 file, and a trace as --traces or simulate writes it.")
    private List<Path> files = List.of();

    @Option(
            names = "--job",
            paramLabel = "ID",
            description = "Take the model of this job, and without a TRACE its shortest counterexample.")
    private @Nullable String job;

    @Option(
            names = "--finding",
            paramLabel = "NAME",
            description = "With --job: take the counterexample of this requirement, or 'NAME in CONFIGURATION'.")
    private @Nullable String finding;

    @Option(
            names = "--instance",
            paramLabel = "NAME",
            description = "Show only the steps and places of this instance. May be repeated.")
    private List<String> instances = List.of();

    @Option(
            names = "--chart",
            paramLabel = "FILE.svg",
            description = "Also draw a timing chart of the places that change.")
    private @Nullable Path chartFile;

    @Mixin
    private ConstantValues constants;

    @Mixin
    private BlockFlags blocks;

    @Mixin
    private FormulaFile formulas;

    @Mixin
    private ConnectionOption connection;

    @Override
    public Integer call() throws IOException {
        checkArgument(job == null ? files.size() == 2 : files.size() < 2, "give a MODEL and a TRACE, or --job ID");
        checkArgument(finding == null || (job != null && files.isEmpty()), "--finding needs --job, and no TRACE");
        if (job == null) {
            return replay(
                    constants.addTo(formulas.addTo(blocks.collect(files.getFirst()))),
                    TraceInput.read(files.getLast()));
        }
        checkArgument(
                constants.values().isEmpty() && formulas.file() == null, "a job keeps its own --set and --formulas");
        blocks.requireNoneForJob();
        try (ClusterClient client = connection.open()) {
            Sources sources = client.sources(job);
            return replay(
                    sources.unconfined(),
                    files.isEmpty()
                            ? TraceInput.of(chosenIn(client.result(job, Duration.ZERO)))
                            : TraceInput.read(files.getFirst()));
        }
    }

    private Counterexample chosenIn(Result result) {
        Set<Finding> findings = Set.copyOf(Findings.of(result));
        List<Counterexample> all = Findings.counterexamples(result).stream()
                .filter(found -> found.traceLeftOut() == null && findings.contains(Finding.of(found)))
                .sorted(Counterexample.shortestFirst())
                .toList();
        checkArgument(
                !all.isEmpty(),
                "job %s is %s, and has no counterexample with a trace",
                job,
                result.status().word());
        String name = finding == null ? null : InstancePaths.normalized(finding);
        return all.stream()
                .filter(found -> name == null
                        || Stream.of(
                                        Finding.of(found).name(),
                                        Finding.of(found).rule(),
                                        Finding.of(found).rule() + " in " + found.site())
                                .anyMatch(name::equals))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("job %s has no trace of '%s', but of %s"
                        .formatted(
                                job,
                                name,
                                Wording.some(all.stream()
                                        .map(found -> Finding.of(found).rule())
                                        .distinct()
                                        .toList()))));
    }

    private int replay(Sources sources, TraceInput file) throws IOException {
        ParsedModel parsed = ModelReader.parse(file.query() == null ? sources : sources.withQuery(file.query()));
        Model model = parsed.model();
        file.requireUnitOf(model);
        InstanceFilter filter = InstanceFilter.of(model, instances);
        TimingChart chart = new TimingChart(model, filter);
        Consumer<Step> printer = step -> show(model, step, filter, file.trace().size());
        Consumer<Step> viewer = chartFile == null ? printer : printer.andThen(chart);
        Counterexample claim = file.claim();
        Playback.End end = claim == null
                ? new Playback(model).follow(file.trace(), viewer)
                : new Playback(model).play(claim, viewer);
        if (chartFile != null && end.fault() == null) {
            InputFiles inputs = new InputFiles(files).and(formulas.file()).and(connection);
            SingleOutput.write(
                    "--chart",
                    chartFile,
                    OutputKind.CHART,
                    inputs,
                    chart.toSvg(claim == null ? "A run" : Endings.title(claim)));
        }
        return claim == null ? judgeRun(model, file, end) : judge(parsed, claim, file.query() != null, end);
    }

    private int judge(ParsedModel parsed, Counterexample claim, boolean answersQuery, Playback.End end) {
        PropertyReplay shown = PropertyReplay.of(parsed, claim, end);
        if (shown.fault() != null) {
            return refute(shown.fault());
        }
        if (!shown.confirmed()) {
            print(
                    "Every entry is an edge, but the claim is neither confirmed nor refuted:"
                            + " it speaks of all paths from a state, and those have too many states to list. Run check to judge it.");
            return ExitCode.NO_VERDICT;
        }
        boolean counts = answersQuery && parsed.properties().getFirst().claim() instanceof Claim.Count;
        print("The trace holds. " + (counts ? "Its last state satisfies the formula" : Endings.title(claim)) + ":");
        Endings.explain(parsed.model(), claim, end.state()).forEach(reason -> print("  " + reason));
        return ExitCode.CLEAN;
    }

    private int judgeRun(Model model, TraceInput run, Playback.End end) {
        String last = model.configurations().get(end.state().configuration()).name();
        if (end.fault() != null || !last.equals(run.configuration())) {
            return refute(Objects.requireNonNullElse(
                    end.fault(), "the trace ends in " + last + ", not in " + run.configuration()));
        }
        print("The trace holds. It is a run of the model, and claims no fault.");
        return ExitCode.CLEAN;
    }

    private int refute(String fault) {
        print("The trace does not hold: " + fault);
        return ExitCode.FOUND;
    }

    /** The start, the switches and the last step are shown whatever the filter. */
    private void show(Model model, Step step, InstanceFilter filter, int length) {
        List<String> fired = step.entry() == null ? null : step.entry().fire();
        if (fired != null && step.number() < length && fired.stream().noneMatch(filter)) {
            return;
        }
        print("Step %s, time %s: %s".formatted(step.number(), model.time(step.time()), step.action()));
        String configuration =
                model.configurations().get(step.after().configuration()).name();
        print("  " + configuration + ": " + String.join(" ", Markings.describe(model, step.after(), filter)));
    }

    private void print(String line) {
        spec.commandLine().getOut().println(Printable.line(line));
    }
}
