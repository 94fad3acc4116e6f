package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.report.Endings;
import org.reachline.check.report.Json;
import org.reachline.check.report.Markings;
import org.reachline.check.report.Playback;
import org.reachline.check.report.Printable;
import org.reachline.check.report.PropertyReplay;
import org.reachline.check.report.Step;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.ConstantValues;
import org.reachline.cli.option.FormulaFile;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "replay",
        description =
                "Fire a trace with the plain interpreter and show each state. Exits with 1 if the trace does not hold, and with 3 if that cannot be told.")
final class ReplayCommand implements Callable<Integer> {
    private static final int LIMIT_MEBIBYTES = 256;

    @Spec
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "MODEL", description = "A .tnces or .pnml file.")
    private Path modelFile;

    @Parameters(index = "1", paramLabel = "TRACE", description = "A counterexample, as --traces writes it.")
    private Path traceFile;

    @Mixin
    private ConstantValues constants;

    @Mixin
    private FormulaFile formulas;

    /** The field by which the answer to a query differs from other traces. */
    record Asked(@Nullable String formula) {}

    private record TraceFile(Counterexample claim, @Nullable String query) {}

    @Override
    public Integer call() throws IOException {
        Sources sources = constants.addTo(formulas.addTo(Sources.collect(modelFile)));
        TraceFile file = readTrace();
        ParsedModel parsed = ModelReader.parse(file.query() == null ? sources : sources.withQuery(file.query()));
        Model model = parsed.model();
        Counterexample claim = file.claim();
        Playback.End end = new Playback(model).play(claim, step -> show(model, step));
        PropertyReplay shown = PropertyReplay.of(parsed, claim, end);
        if (shown.fault() != null) {
            print("The trace does not hold: " + shown.fault());
            return ExitCode.FOUND;
        }
        if (!shown.confirmed()) {
            print(
                    "Every entry is an edge, but the claim is neither confirmed nor refuted:"
                            + " it speaks of all paths from a state, and those have too many states to list. Run check to judge it.");
            return ExitCode.NO_VERDICT;
        }
        boolean counts = file.query() != null && parsed.properties().getFirst().claim() instanceof Claim.Count;
        print("The trace holds. " + (counts ? "Its last state satisfies the formula" : Endings.title(claim)) + ":");
        Endings.explain(model, claim, end.state()).forEach(reason -> print("  " + reason));
        return ExitCode.CLEAN;
    }

    private TraceFile readTrace() throws IOException {
        checkArgument(!Files.isDirectory(traceFile), "%s is a folder, not a trace", traceFile);
        try (InputStream content = Files.newInputStream(traceFile)) {
            byte[] json = content.readNBytes(LIMIT_MEBIBYTES << 20);
            checkArgument(content.read() < 0, "it is larger than %s MiB", LIMIT_MEBIBYTES);
            Counterexample claim = Json.read(json, Counterexample.class);
            checkArgument(
                    claim.kind() != null
                            && (claim.configuration() != null || claim.traceLeftOut() != null)
                            && claim.trace() != null
                            && !claim.trace().contains(null),
                    "it needs a kind, a configuration and a list of entries named trace");
            boolean answersQuery = claim.concernsOwnProperty() && Property.QUERY.equals(claim.property());
            return new TraceFile(
                    claim, answersQuery ? Json.read(json, Asked.class).formula() : null);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(traceFile + " is not a trace file: " + e.getMessage(), e);
        }
    }

    private void show(Model model, Step step) {
        print("Step %s, time %s: %s".formatted(step.number(), model.time(step.time()), step.action()));
        String configuration =
                model.configurations().get(step.after().configuration()).name();
        print("  " + configuration + ": " + String.join(" ", Markings.describe(model, step.after())));
    }

    private void print(String line) {
        spec.commandLine().getOut().println(Printable.line(line));
    }
}
