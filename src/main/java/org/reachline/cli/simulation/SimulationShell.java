package org.reachline.cli.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.reachline.check.report.Json;
import org.reachline.check.report.Playback;
import org.reachline.check.report.Step;
import org.reachline.check.report.Wording;
import org.reachline.cli.checking.InputFiles;
import org.reachline.cli.checking.TraceInput;
import org.reachline.cli.output.OutputKind;
import org.reachline.cli.output.SingleOutput;
import org.reachline.model.Move;
import org.reachline.model.language.diagnostic.Excerpts;
import org.reachline.model.language.diagnostic.Limit;

/** Carries out a user's lines on a simulation. A line that is refused changes nothing. Not thread-safe. */
final class SimulationShell {
    static final String HELP = """
              NUMBER [after WAIT]        Take a listed choice.
              fire NAME... [after WAIT]  Take the step that fires these transitions.
              switch NAME [after WAIT]   Take a switch, named by itself or by its target.
              walk [N]                   Take N random steps, or 1, and stop at a finding.
              undo [N]                   Go back by N steps, or 1.
              list                       Show what can happen next.
              state [INSTANCE...]        Show the marked places and their clocks.
              save FILE                  Write the run as a trace for replay.
              load FILE                  Go to the end of a trace.
              help, quit

            WAIT is a time such as 350ms, a number of the model's units, or 'latest'.
            Without it, a step is taken as early as it can be. # starts a comment.""";

    private static final Pattern COMMENT = Pattern.compile("(^|\\s)#.*");

    private final SimulatedRun run;
    private final SimulationView view;
    private final InputFiles inputs;
    private final SplittableRandom seeds;

    /** Whether the choices are shown after each change, for a reader who answers with the next line. */
    private final boolean listing;

    SimulationShell(SimulationView view, InputFiles inputs, long seed, boolean listing) {
        this.view = view;
        this.inputs = inputs;
        this.listing = listing;
        run = view.run();
        seeds = new SplittableRandom(seed);
    }

    /** Returns false if the line ends the session. Throws {@link IllegalArgumentException} if it is wrong. */
    boolean execute(String line) throws IOException {
        String text = COMMENT.matcher(line).replaceFirst("").strip();
        List<String> words = Words.of(text);
        if (words.isEmpty()) {
            return true;
        }
        String command = words.getFirst();
        List<String> rest = words.subList(1, words.size());
        String arguments = text.substring(text.indexOf(command) + command.length());
        String file = CharMatcher.is('"').trimFrom(arguments.strip());
        Step before = run.last();
        switch (command) {
            case "quit", "exit" -> {
                return false;
            }
            case "help" -> HELP.lines().forEach(view::print);
            case "list" -> view.choices();
            case "state" -> view.state(rest);
            case "fire" -> take(MoveRequest.of(view, arguments).stepByNames());
            case "switch" -> take(MoveRequest.of(view, arguments).switchByName());
            case "walk" -> view.walk(count(command, rest), seeds.nextLong());
            case "undo" -> {
                run.undo(count(command, rest));
                view.state(List.of());
            }
            case "save" -> save(pathOf(command, file));
            case "load" -> load(pathOf(command, file));
            default -> {
                Integer number = Ints.tryParse(command);
                checkArgument(
                        number != null,
                        "'%s' is no command; 'help' lists them",
                        Excerpts.of(command, Limit.NAME_LENGTH.maximum()));
                take(MoveRequest.of(view, text).byNumber(number));
            }
        }
        if (listing && !run.last().equals(before)) {
            view.choices();
        }
        return true;
    }

    private void take(Move move) {
        run.take(move);
        view.step(run.last());
        view.findings();
    }

    private void save(Path file) throws IOException {
        String json = run.asCounterexample().map(Json::write).orElseGet(() -> Json.write(run.asRun()));
        SingleOutput.write("save", file, OutputKind.TRACE, inputs, json + "\n");
        view.print("Saved %s to %s".formatted(Wording.count(run.last().number(), "step"), file));
    }

    private void load(Path file) throws IOException {
        TraceInput input = TraceInput.read(file);
        input.requireUnitOf(run.model());
        Playback.End end = new Playback(run.model()).follow(input.trace(), _ -> {});
        checkArgument(end.fault() == null, "%s is no run of this model: %s", file, end.fault());
        run.replaceBy(end.moves());
        view.state(List.of());
        view.findings();
    }

    private static Path pathOf(String command, String file) {
        checkArgument(!file.isEmpty(), "'%s' needs the name of a file", command);
        return Path.of(file);
    }

    private static int count(String command, List<String> words) {
        Integer count = words.isEmpty() ? Integer.valueOf(1) : Ints.tryParse(String.join(" ", words));
        checkArgument(count != null && count >= 0, "'%s' takes a number of steps", command);
        return count;
    }
}
