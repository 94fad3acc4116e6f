package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.RandomClaims;

class SimulateCommandTest {
    private static final String DRILL = """
            unit 1ms
            module Drill {
              output event done = rise
              place up = 1, down, broken
              transition sink : up[100ms, 400ms] -> down
              transition rise : down[2s, inf] -> up
              anytime transition snap : down[500ms, 700ms] -> broken
              invariant whole : not broken
            }
            module Counter {
              input event tick
              place even = 1, odd
              transition count : even -> odd on tick
              transition clear : odd -> even on tick
            }
            configuration Day { instance drill : Drill  instance counter : Counter  connect drill.done -> counter.tick }
            configuration Night extends Day { }
            initial Day
            switch dusk : Day -> Night when drill.up keep counter
            """;

    @TempDir
    Path folder;

    @Test
    void listsEachChoiceOnceWithAllItsMoments() throws IOException {
        assertThat(simulate(DRILL, "list\n1 after latest\nlist").expect(0).out())
                .containsPattern("1 +100ms..400ms +drill.sink\n +2 +0ms..400ms +switch dusk to Night")
                .contains("Step 1, time 400ms: drill.sink  -drill.up +drill.down")
                .containsPattern("1 +500ms..700ms +drill.snap\n +2 +2000ms +counter.count, drill.rise");
    }

    @Test
    void takesEachSwitchByTheNameThatItLists() throws IOException {
        String model = """
                mode Outage = AllIn, Out[k in 1..2]  mode Recipe = Bread, Cake
                module Oven { place p = 1  transition t : p[1, 1] -> p }
                configuration Line[Outage, Recipe] { instance oven : Oven }
                switch planned : any Recipe -> any Recipe keep all
                switch cleared[1] : any Recipe -> any Recipe
                switch fail : AllIn -> any Outage
                """;
        List<String> listed = Pattern.compile("switch (\\S+) to ")
                .matcher(simulate(model, "list").expect(0).out())
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(listed).contains("fail[Line[AllIn,Bread],Line[Out[2],Bread]]");
        for (String name : listed) {
            assertThat(simulate(model, "switch " + name).expect(0).out()).contains(name + " to ");
        }
        assertThat(simulate(model, "switch Line[Out[2], Bread]").expect(0).out())
                .contains("to Line[Out[2],Bread]");
        assertThat(simulate(model, "switch cleared").expect(0).out()).contains("cleared[");
        assertThat(simulate(model, "switch cleared[1]").expect(0).out()).contains("cleared[1][");
    }

    @Test
    void namesAWaitWithABlankOrACommaAsAWrongTime() throws IOException {
        for (String step : List.of("fire drill.sink", "1", "switch dusk")) {
            for (String wait : List.of("100 ms", "0,1s", "1,500ms", "1min 30s")) {
                assertThat(simulate(DRILL, step + " after " + wait).expect(2).err())
                        .contains("without blanks or commas, or 'latest', but got '" + wait + "'");
            }
        }
    }

    @Test
    void aSeedWalksOnFromTheEndOfAScript() throws IOException {
        String model = """
                module Feeder { place parts = 9, fed  transition feed : parts[2, 3] -> fed  invariant room : fed <= 4 }
                configuration Line { instance feeder : Feeder }
                """;
        simulate(model, "fire feeder.feed").expect(0);
        assertThat(simulate(model, "fire feeder.feed", "--seed", "7").expect(1).out())
                .contains("Step 5");
    }

    @Test
    void aMissedWithinIsAFindingThatReplaysAndCanBeUndone() throws IOException {
        Path trace = folder.resolve("late.json");
        for (String sides : List.of("drill.up leads to drill.done", "drill.rise leads to drill.rise")) {
            String model = DRILL + "property quick : " + sides + " within 2200ms";
            String cycle = "fire drill.sink after %s\nfire drill.rise\n";
            String inTime = cycle.formatted(200).repeat(2);

            assertThat(simulate(model, inTime).expect(0).out()).doesNotContain("quick");
            assertThat(simulate(model, inTime + cycle.formatted(201) + "save " + trace)
                            .expect(1)
                            .out())
                    .containsOnlyOnce("Property quick fails");
            assertThat(CommandRun.of("replay", model(), trace).expect(0).out())
                    .contains("The trace holds. Property quick fails");
            simulate(model, inTime + cycle.formatted(201) + "undo").expect(0);
        }
    }

    @Test
    void aSavedRunLacksWhatWasUndoneAndReplays() throws IOException {
        Path trace = folder.resolve("my run.json");
        simulate(
                        DRILL,
                        "\uFEFFfire drill.sink after 0.25s\r\nfire drill.snap # oops\r\nundo\r\nfire drill.rise\r\nswitch Night after 30\r\nsave "
                                + trace)
                .expect(0);

        assertThat(CommandRun.of("replay", model(), trace).expect(0).out())
                .contains("Step 3, time 2280ms: switch dusk", "claims no fault")
                .doesNotContain("snap");
        assertThat(simulate(DRILL, "load " + trace + "\nundo\nstate counter")
                        .expect(0)
                        .out())
                .endsWith("In Day after 2 steps, at time 2250ms: counter.odd\n");
        Files.writeString(trace, Files.readString(trace).replace("250", "450"));
        assertThat(CommandRun.of("replay", model(), trace).expect(1).out()).contains("entry 1 is not an edge");
    }

    @Test
    void aRunThatEndsInAFindingIsSavedAsItsCounterexample() throws IOException {
        Path trace = folder.resolve("snap.json");
        assertThat(simulate(DRILL, "1\nfire drill.snap\nsave " + trace)
                        .expect(1)
                        .out())
                .contains("Invariant drill.whole violated in Day", "Deadlock in Day");
        assertThat(CommandRun.of("replay", model(), trace).expect(0).out())
                .contains("The trace holds. Invariant drill.whole");
    }

    @Test
    void aLostEventIsAFinding() throws IOException {
        String deaf = DRILL.replace("input event", "input required event").replace("even = 1", "even");
        assertThat(simulate(deaf, "1\nfire drill.rise").expect(1).out())
                .contains("counter does not react to counter.tick");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            fire drill.sink after 50ms  | only after 100ms..400ms
            fire drill.sink after 100.5ms | a multiple of 1ms
            fire drill.rise             | no step fires drill.rise
            fire drill.sunk             | 'drill.sink'
            switch dawn                 | no switch dawn
            7                           | no choice 7, of 2
            undo                        | only 0 steps
            walk many                   | a number of steps
            walk 999999                 | at most 250,000 steps
            state dril                  | no instance 'dril'
            load nowhere.json           | nowhere.json
            jump                        | is no command
            """)
    void aWrongLineEndsAScriptAndIsNamed(String line, String cause) throws IOException {
        assertThat(simulate(DRILL, "list\n" + line + "\nsave " + folder.resolve("late.json"))
                        .expect(2)
                        .err())
                .contains("script.txt:2", cause);
        assertThat(folder.resolve("late.json")).doesNotExist();
    }

    @Test
    void savingNeverReplacesTheModel() throws IOException {
        simulate(DRILL, "save " + model()).expect(2);
        assertThat(model()).hasContent(DRILL);
    }

    @Test
    void aSeedGivesOneRunWhoseTraceReplays() throws IOException {
        Files.writeString(model(), DRILL.replace("-> broken", "-> up"));
        Set<String> runs = new HashSet<>();
        for (int seed = 0; seed < 5; seed++) {
            Path traces = folder.resolve("traces" + seed);
            Object[] command = {"simulate", model(), "--seed", seed, "--steps", 40, "--traces", traces};
            String out = CommandRun.of(command).expect(0).out();
            assertThat(CommandRun.of(command).out()).isEqualTo(out);
            try (Stream<Path> files = Files.list(traces)) {
                runs.add(CommandRun.of("replay", model(), files.collect(MoreCollectors.onlyElement()))
                        .expect(0)
                        .out());
            }
        }
        assertThat(runs).hasSize(5).allMatch(shown -> shown.contains("Step 40,") && !shown.contains("Step 41,"));
    }

    @Test
    void aWalkStopsAtItsFirstFinding() throws IOException {
        Files.writeString(model(), Models.PUSHER);
        assertThat(CommandRun.of("simulate", model(), "--steps", "1e5", "--traces", folder)
                        .expect(1)
                        .out())
                .contains("Deadlock in Slow");
    }

    @Test
    void theChoicesOfRandomModelsAreJustTheirSteps() {
        for (long seed = 0; seed < 150; seed++) {
            Interpreter interpreter = new Interpreter(RandomClaims.task(seed).model());
            SplittableRandom random = new SplittableRandom(seed);
            State state = interpreter.initial();
            for (int step = 0; step < 20 && !interpreter.isDeadlock(state); step++) {
                List<Edge> edges = interpreter.edges(state);
                assertThat(interpreter.choices(state, Integer.MAX_VALUE).stream()
                                .flatMap(choice -> LongStream.rangeClosed(
                                                choice.earliest().delay(), choice.latest())
                                        .mapToObj(choice.earliest()::withDelay))
                                .filter(Move.Fire.class::isInstance))
                        .as("seed %s", seed)
                        .containsExactlyInAnyOrderElementsOf(edges.stream()
                                .map(Edge::move)
                                .filter(Move.Fire.class::isInstance)
                                .toList());
                state = edges.get(random.nextInt(edges.size())).target();
            }
        }
    }

    private Path model() {
        return folder.resolve("drill.tnces");
    }

    private CommandRun simulate(String model, String script, Object... options) throws IOException {
        Object[] command = {
            "simulate",
            Files.writeString(model(), model),
            "--script",
            Files.writeString(folder.resolve("script.txt"), script)
        };
        return CommandRun.of(ObjectArrays.concat(command, options, Object.class));
    }
}
