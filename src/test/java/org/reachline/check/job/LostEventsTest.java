package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.report.Playback;
import org.reachline.check.report.PropertyReplay;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.State;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.WholeGraph;

/** What {@code input required event} means, and that every method judges it so. */
final class LostEventsTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 200);

    /** A part comes every 3 units. */
    private static final String CELL = """
            module Robot { output event put = drop  place ready = 1  transition drop : ready[3, inf] -> ready }
            module Nest(time) { input event load, other  place free = 1, busy
              transition take : free -> busy on load  transition finish : busy[time, inf] -> free }
            module Cell(first, second) { input required event load, spare
              instance a : Nest(first)  instance b : Nest(second)  connect load -> a.load, b.load }
            configuration Line { instance robot : Robot  instance cell : Cell(%s)  connect robot.put -> cell.%s }
            %s
            """;

    @TempDir
    Path data;

    @Test
    void aRequiredInputBindsEachBasicInstanceThatItReaches() {
        assertThat(parse(CELL.formatted("1, 1", "load", "")).requiredEvents())
                .extracting(
                        RequiredEvent::input, RequiredEvent::receiver, RequiredEvent::drivers, RequiredEvent::reactions)
                .containsExactly(
                        tuple("cell.load", "cell.a", List.of(0), List.of(1)),
                        tuple("cell.load", "cell.b", List.of(0), List.of(3)),
                        tuple("cell.spare", "cell", List.of(), List.of()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2, 2 | load  |                             |
            2, 3 | load  |                             | cell.b
            4, 2 | load  |                             | cell.a
            2, 2 | spare |                             | cell
            4, 2 | load  | allow no_event_lost in Line |
            """)
    void theEventIsLostIfAnyOfThemDoesNotFire(String times, String input, String rule, String loser) {
        ParsedModel parsed = parse(CELL.formatted(times, input, rule == null ? "" : rule));
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            PropertyResult verdict = verdict(check(checker, parsed, CheckOptions.Method.AUTO));

            assertThat(verdict.holds()).isEqualTo(loser == null);
            if (loser != null) {
                assertThat(verdict.message()).contains("cell." + input, "no transition of " + loser + " fires");
                Counterexample path = verdict.counterexample();
                List<Counterexample.Entry> before =
                        path.trace().subList(0, path.trace().size() - 1);
                assertThat(replay(parsed, path).confirmed()).isTrue();
                assertThat(replay(parsed, new Counterexample(path.kind(), null, path.property(), "Line", before, null))
                                .fault())
                        .contains("loses no required event");
            }
        }
    }

    @Test
    void onlyAnEventCanBeRequiredAndTheWordIsNotReserved() {
        assertThat(parse("module M { input required event required } configuration C { instance required : M }")
                        .requiredEvents())
                .extracting(RequiredEvent::input)
                .containsExactly("required.required");
        assertThatThrownBy(() -> parse("module M { input required condition c }"))
                .isInstanceOf(ModelException.class)
                .hasMessageContaining("main.tnces:1:27: only an event can be 'required'");
    }

    @ParameterizedTest
    @EnumSource
    void everyMethodFindsTheLossesOfTheWholeGraphAndKeepsTheCounts(CheckOptions.Method method) {
        int losing = 0;
        int sound = 0;
        try (LocalChecker checker = new LocalChecker(data, 2, 1 << 28)) {
            for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
                Random random = new Random(seed);
                String text = Pattern.compile("input event")
                        .matcher(DenseModels.sampleWithChoices(seed).text())
                        .replaceAll(_ -> random.nextBoolean() ? "input required event" : "input event");
                ParsedModel parsed = parse(text);
                if (parsed.requiredEvents().isEmpty()
                        || PlainExplorer.tryExplore(Task.of(parsed.model()), 1_000)
                                .isEmpty()) {
                    continue;
                }
                Set<State> states = new WholeGraph(parsed).states();
                Result.Complete result = check(checker, parsed, method);
                List<PropertyResult> failures = verdict(result).failures().toList();

                assertThat(result.states()).as("seed %d: %s", seed, text).isEqualTo(BigInteger.valueOf(states.size()));
                assertThat(failures)
                        .as("seed %d: %s", seed, text)
                        .allMatch(failure ->
                                replay(parsed, failure.counterexample()).confirmed())
                        .extracting(PropertyResult::configuration)
                        .containsExactlyInAnyOrderElementsOf(withLosses(parsed, states));
                losing += failures.isEmpty() ? 0 : 1;
                sound += failures.isEmpty() ? 1 : 0;
            }
        }
        assertThat(List.of(losing, sound)).allMatch(models -> models >= SEEDS / 20);
    }

    /** One step loses them all, or a row of steps in one moment loses one each. The limit on states is the model's own count. */
    @ParameterizedTest
    @CsvSource({"60, 1, single", "60, 1, concurrent", "40, 40, single", "40, 40, concurrent", "1, 1, single"})
    void manyEventsCanBeLostInOneMoment(int motors, int senders, String firing) {
        StringBuilder button = new StringBuilder(
                "module Button { place p0 = 1  transition again : p%d[1, inf] -> p0\n".formatted(senders));
        for (int index = 0; index < senders; index++) {
            button.append("place p%2$d  transition t%1$d : p%1$d -> p%2$d  output event e%1$d = t%1$d\n"
                    .formatted(index, index + 1));
        }
        StringBuilder line = new StringBuilder("configuration Line { instance button : Button\n");
        for (int index = 0; index < motors; index++) {
            line.append(
                    "instance m%1$d : Motor  connect button.e%2$d -> m%1$d.start\n".formatted(index, index % senders));
        }
        ParsedModel parsed = parse(
                button + "}" + line + "} firing " + firing
                        + " module Motor { input required event start  place off = 1, running  transition go : off -> running on start }");
        CheckOptions exploring = new CheckOptions(false, CheckOptions.Method.AUTO, 0, 2L * senders + 1, false, 5_000);

        try (LocalChecker checker = new LocalChecker(data, 2, 1 << 28)) {
            PropertyResult verdict = verdict((Result.Complete)
                    checker.check("line", () -> parsed, exploring).result().join());

            assertThat(verdict.message())
                    .endsWith(motors == 1 ? "for that case" : "(and " + (motors - 1) + " more like this)");
            assertThat(replay(parsed, verdict.counterexample()).confirmed()).isTrue();
        }
    }

    private static Set<String> withLosses(ParsedModel parsed, Set<State> states) {
        Interpreter interpreter = new Interpreter(parsed.model());
        Set<String> names = new TreeSet<>();
        for (State state : states) {
            if (interpreter.edges(state).stream()
                    .anyMatch(edge -> parsed.requiredEvents().stream()
                            .anyMatch(event -> event.isLostBy(state.configuration(), edge.move())))) {
                names.add(parsed.model()
                        .configurations()
                        .get(state.configuration())
                        .name());
            }
        }
        return names;
    }

    private static ParsedModel parse(String text) {
        return ModelReader.parse(Models.sources(text));
    }

    private static Result.Complete check(LocalChecker checker, ParsedModel parsed, CheckOptions.Method method) {
        CheckOptions options = new CheckOptions(true, method, 0, 1_000_000, false, 5_000);
        Result result = checker.check("line", () -> parsed, options).result().join();
        assertThat(result).isInstanceOf(Result.Complete.class);
        return (Result.Complete) result;
    }

    private static PropertyResult verdict(Result.Complete result) {
        return result.properties().stream()
                .filter(property -> property.name().equals("no_event_lost"))
                .findFirst()
                .orElseThrow();
    }

    private static PropertyReplay replay(ParsedModel parsed, Counterexample path) {
        return PropertyReplay.of(parsed, path, new Playback(parsed.model()).play(path, _ -> {}));
    }
}
