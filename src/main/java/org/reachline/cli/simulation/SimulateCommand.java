package org.reachline.cli.simulation;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.report.Wording;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.option.BlockFlags;
import org.reachline.cli.option.ConstantValues;
import org.reachline.cli.option.CountConverter;
import org.reachline.cli.output.TraceFolder;
import org.reachline.model.Location;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.diagnostic.ModelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate",
        description =
                "Step through a model by hand, by a script or at random. Exits with 1 if the last state has a finding.",
        footer = "%nUnless it only walks, it reads these lines:%n%n" + SimulationShell.HELP)
public final class SimulateCommand implements Callable<Integer> {
    private static final int DEFAULT_STEPS = 1_000;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "MODEL", description = "A .tnces, .pnml or IEC 61499 file.")
    private Path modelFile;

    @Option(
            names = "--script",
            paramLabel = "FILE",
            description = "Read the lines from this file, and not from standard input.")
    private @Nullable Path script;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Walk at random. The same seed gives the same run. Default: 1.")
    private @Nullable Long seed;

    @Option(
            names = "--steps",
            paramLabel = "N",
            converter = CountConverter.class,
            description =
                    "Walk so many steps, after any script, or up to the first finding. Default with --seed: 1000.")
    private @Nullable Long steps;

    @Option(
            names = "--traces",
            paramLabel = "DIR",
            description = "At the end, write the run as a file that replay reads.")
    private @Nullable Path traces;

    @Mixin
    private ConstantValues constants;

    @Mixin
    private BlockFlags blocks;

    @Override
    public Integer call() throws IOException {
        checkArgument(
                steps == null || steps <= SimulatedRun.MOST_STEPS,
                "--steps is at most %s",
                Wording.number(SimulatedRun.MOST_STEPS));
        InputFiles inputs = InputFiles.NONE.and(modelFile).and(script);
        SimulatedRun run = new SimulatedRun(ModelReader.parse(constants.addTo(blocks.collect(modelFile))));
        TraceFolder folder = traces == null ? null : TraceFolder.open(traces, inputs);
        SimulationView view = new SimulationView(run, spec.commandLine().getOut());
        long chosenSeed = Objects.requireNonNullElse(seed, 1L);
        boolean walks = steps != null || seed != null;
        view.state(List.of());
        view.findings();
        if (script != null) {
            checkArgument(!Files.isDirectory(script), "%s is a folder, not a script", script);
            try (InputStream lines = Files.newInputStream(script)) {
                read(lines, script.toString(), new SimulationShell(view, inputs, chosenSeed, false), false);
            }
        } else if (!walks) {
            boolean interactive = Optional.ofNullable(System.console())
                    .filter(Console::isTerminal)
                    .isPresent();
            view.choices();
            read(System.in, "standard input", new SimulationShell(view, inputs, chosenSeed, true), interactive);
        }
        if (walks && run.findings().isEmpty()) {
            view.walk(steps == null ? DEFAULT_STEPS : steps.intValue(), chosenSeed);
            view.state(List.of());
        }
        if (folder != null) {
            Counterexample found = run.asCounterexample().orElse(null);
            String name = modelFile.toString();
            view.print("Wrote "
                    + (found == null ? folder.write(name, run.asRun(), chosenSeed) : folder.write(name, found)));
        }
        return run.findings().isEmpty() ? ExitCode.CLEAN : ExitCode.FOUND;
    }

    /** At a terminal a wrong line is only refused. Anywhere else it ends the command, since the later lines count on it. */
    private void read(InputStream source, String name, SimulationShell shell, boolean atTerminal) throws IOException {
        LineNumberReader lines = new LineNumberReader(new InputStreamReader(source, UTF_8));
        PrintWriter out = spec.commandLine().getOut();
        for (boolean more = true; more; ) {
            if (atTerminal) {
                out.print(lines.getLineNumber() == 0 ? "Type a number, or 'help'.\n> " : "> ");
                out.flush();
            }
            String line = lines.readLine();
            try {
                more = line != null && shell.execute(CharMatcher.is('\uFEFF').trimLeadingFrom(line));
            } catch (IllegalArgumentException | IOException wrong) {
                if (!atTerminal) {
                    throw new ModelException(
                            new Location(name, lines.getLineNumber(), 1), CommandFailures.describe(wrong));
                }
                var _ = CommandFailures.report(wrong, spec.commandLine().getErr());
            }
        }
    }
}
