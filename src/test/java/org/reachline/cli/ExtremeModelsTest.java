package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.testing.ExtremeModels;

/** A model of a few states gets its verdict and its traces, however many edges, goals or parentheses it has. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ExtremeModelsTest {
    /** Only an abort in the middle of the wait leads to a state in which both timers end at once. */
    private static final String TWO_TIMERS = """
            module Oven { place working = 1, cooling, done, shift = 1, over
              anytime transition abort : working -> cooling when shift
              transition cool : cooling[1237, inf] -> done
              transition end : shift[5000, inf] -> over }
            configuration C { instance oven : Oven }  allow deadlock in C  allow no_standstill
            """;

    @TempDir
    Path folder;

    static Stream<Arguments> failingProperties() {
        SplittableRandom random = new SplittableRandom(31);
        Supplier<String> oven = () -> ExtremeModels.oven(random.nextInt(1 << 29, 1 << 30), random.nextInt(300));
        Supplier<String> sensors = () -> ExtremeModels.sensors(random.nextInt(36, 60));
        return Stream.of(
                failing("diagrams", oven.get(), "oven.working leads to oven.done within 1000", 2),
                failing("auto", oven.get(), "oven.working leads to oven.done within 1000", 2),
                failing("diagrams", oven.get(), "AX AX oven.idle", 2),
                failing("diagrams", oven.get() + "allow no_standstill", "AG AF (oven.idle and oven.done)", 3),
                failing("diagrams", TWO_TIMERS, "AX not (oven.cooling and EX oven.over and EX oven.done)", 2),
                failing("compose", sensors.get(), "live door", 0),
                failing("compose", sensors.get(), "AG not gate.stuck", 3),
                failing("compose", sensors.get(), "gate.open leads to gate.stuck within 2", 3),
                failing("compose", sensors.get(), "gate.open leads to door.open", 5),
                failing("compose", sensors.get() + "firing concurrent", "AX AX AX gate.open", 3),
                failing("auto", ExtremeModels.configurations(2_000), "AG not in C2000", 2_000),
                failing("auto", sensors.get(), "AG not gate.stuck", 3),
                failing("explore", ExtremeModels.timedBroadcast(2_000), "AG v7.a", 1),
                failing("zones", oven.get(), "oven.working leads to oven.done within 1000", 2),
                failing("zones", oven.get(), "AX AX oven.idle", 2),
                failing("zones", oven.get() + "allow no_standstill", "AG AF (oven.idle and oven.done)", 3),
                failing("zones", TWO_TIMERS, "AX not (oven.cooling and EX oven.over and EX oven.done)", 2));
    }

    private static Arguments failing(String method, String model, String property, int fewestEntries) {
        return Arguments.argumentSet(
                method + ": " + property, method, model + "\nproperty p : " + property, fewestEntries);
    }

    @ParameterizedTest
    @MethodSource("failingProperties")
    void aFailingPropertyHasItsTrace(String method, String text, int fewestEntries) throws IOException {
        Result.Complete result = check(text, method);

        assertThat(result.failedProperties()).singleElement().satisfies(failure -> {
            assertThat(failure.counterexample().traceLeftOut()).isNull();
            assertThat(failure.counterexample().trace()).hasSizeGreaterThanOrEqualTo(fewestEntries);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"explore", "compose"})
    void eachInvariantBehindOneWideStepIsViolatedAndTheTracesThatFitAreGiven(String method) throws IOException {
        Result.Complete result = check(ExtremeModels.emergencyStop(1_500), method);

        assertThat(result.counterexamples()).hasSize(1_500);
        assertThat(result.counterexamples())
                .filteredOn(found -> found.traceLeftOut() == null)
                .hasSizeBetween(1_100, 1_200)
                .allSatisfy(found -> assertThat(found.trace().getFirst().fire()).hasSize(1_501));
    }

    @Test
    void aLongChainOfForcedTransitionsIsJudged() throws IOException {
        assertThat(check(ExtremeModels.chain(20_000), "explore").states()).isOne();
    }

    @Test
    void eachOfManyFailuresNamesItsLikelyCause() throws IOException {
        assertThat(check(ExtremeModels.stoppedStations(300), "auto").failedProperties())
                .hasSize(300)
                .allSatisfy(failure -> assertThat(failure.message()).contains("Likely cause"));
    }

    private Result.Complete check(String text, String method) throws IOException {
        Path model = Files.writeString(folder.resolve("model.tnces"), text);
        CommandRun run = CommandRun.of(
                "check",
                model,
                "--json",
                "--method",
                method,
                "--data",
                folder.resolve("data"),
                "--threads",
                2,
                "--memory",
                "256m");
        assertThat(run.exitCode()).as(run.err()).isEqualTo(1);
        return (Result.Complete) run.results().getFirst();
    }
}
