package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Times are shown in the model's unit wherever a user reads them, and stay whole units in JSON. */
final class UnitsShownTest {
    @TempDir
    Path folder;

    private Path model;

    @BeforeEach
    void writeModel() throws IOException {
        model = Files.writeString(folder.resolve("press.tnces"), """
                unit 10ms
                constant STROKE = 1.2s
                module Press { place idle = 1, busy, late = 1, stuck
                  transition start : idle[300ms, inf] -> busy
                  transition done : busy[1s, STROKE] -> idle
                  transition wear : late[2s, inf] -> stuck
                  invariant sound : not stuck
                  property cycle : start leads to done after 1s within 1100ms }
                mode Air = Full, Low(STROKE = 1.3s)
                configuration Line[Air] { instance press[1..1] : Press }
                """);
    }

    private CommandRun run(Object... arguments) {
        return CommandRun.of(Stream.concat(Stream.of(arguments), Stream.of("--data", folder.resolve("data")))
                .toArray());
    }

    @Test
    void aReportItsTracesAndTheirReplayShowTimes() throws IOException {
        Path traces = folder.resolve("traces");
        Path junit = folder.resolve("junit.xml");
        assertThat(run("check", model, "--traces", traces, "--junit", junit)
                        .expect(1)
                        .out())
                .containsPattern("press\\[1].cycle in Line\\[Full] +FAILS +1,200ms +1,000ms")
                .contains("can take 1200ms, from time 300ms to 1500ms of the trace, and the limit is 1100ms")
                .contains("at time 2,000ms")
                .containsPattern("1 +300ms +press\\[1].start");
        assertThat(junit).content().contains("value: 1200ms");
        try (Stream<Path> files = Files.list(traces)) {
            for (Path trace : files.toList()) {
                assertThat(CommandRun.of("replay", model, trace).expect(0).out())
                        .contains("Step 1, time 300ms", "press[1].late@300ms");
            }
        }
    }

    @Test
    void aTraceIsNotReadInAnotherUnit() throws IOException {
        Path trace = folder.resolve("run.json");
        Path save = Files.writeString(folder.resolve("save"), "walk\nsave " + trace);
        Path load = Files.writeString(folder.resolve("load"), "load " + trace);
        CommandRun.of("simulate", model, "--script", save).expect(0);
        Files.writeString(model, Files.readString(model).replace("unit 10ms", "unit 1ms"));

        String cause = "the trace is of a model with the unit 10ms, but this model's unit is 1ms";
        assertThat(CommandRun.of("replay", model, trace).expect(2).err()).contains(cause);
        assertThat(CommandRun.of("simulate", model, "--script", load).expect(2).err())
                .contains(cause);
    }

    @Test
    void jsonHasWholeUnitsAndNamesTheUnit() {
        assertThat(run("check", model, "--json").expect(1).out())
                .contains("\"value\":120", "\"wait\":30", "\"unit\":\"10ms\"");
        assertThat(run("query", model, "--json", "press[1].start leads to press[1].done within 1s")
                        .out())
                .contains("\"value\":120", "\"wait\":30")
                .containsOnlyOnce("\"unit\":\"10ms\"");
    }

    @Test
    void aQueryTakesAndShowsTimes() {
        assertThat(run("query", model, "press[1].start leads to press[1].done within 2s")
                        .out())
                .contains("longest time 1,200ms");
        assertThat(run("query", model, "press[1].stuck").out()).contains("at time 2,000ms");
    }

    @Test
    void setTakesATimeThatTheUnitCanHold() {
        assertThat(run("check", model, "--set", "STROKE=1.05s").out()).containsPattern("holds +1,050ms");
        CommandRun refused = run("check", model, "--set", "STROKE=1055ms").expect(2);
        assertThat(refused.toString()).contains("1055ms is no whole number of the model's unit, 10ms");
    }

    @Test
    void setRefusesATimeForAConstantThatIsANumber() throws IOException {
        Files.writeString(model, Files.readString(model) + " constant PRESSES = 1");
        assertThat(run("check", model, "--set", "PRESSES=2s").expect(2).toString())
                .contains("--set gives PRESSES the time 2s, but that constant is a number");
    }
}
