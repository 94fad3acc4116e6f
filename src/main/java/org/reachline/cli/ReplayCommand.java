package org.reachline.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.reachline.check.Counterexample;
import org.reachline.check.report.Endings;
import org.reachline.check.report.Markings;
import org.reachline.check.report.Playback;
import org.reachline.check.report.Printable;
import org.reachline.check.report.PropertyReplay;
import org.reachline.check.report.Step;
import org.reachline.cli.checking.TraceInput;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.ConstantValues;
import org.reachline.cli.option.FormulaFile;
import org.reachline.model.Claim;
import org.reachline.model.Model;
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

    @Override
    public Integer call() throws IOException {
        Sources sources = constants.addTo(formulas.addTo(Sources.collect(modelFile)));
        TraceInput file = TraceInput.read(traceFile);
        ParsedModel parsed = ModelReader.parse(file.query() == null ? sources : sources.withQuery(file.query()));
        Model model = parsed.model();
        Counterexample claim = file.claim();
        if (claim == null) {
            return replayRun(model, file);
        }
        Playback.End end = new Playback(model).play(claim, step -> show(model, step));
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
        boolean counts = file.query() != null && parsed.properties().getFirst().claim() instanceof Claim.Count;
        print("The trace holds. " + (counts ? "Its last state satisfies the formula" : Endings.title(claim)) + ":");
        Endings.explain(model, claim, end.state()).forEach(reason -> print("  " + reason));
        return ExitCode.CLEAN;
    }

    private int replayRun(Model model, TraceInput run) {
        Playback.End end = new Playback(model).follow(run.trace(), step -> show(model, step));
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
