package org.reachline.states.symbolic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.TaskSpaces;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.step.Nets;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.loop.ScanCycle;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.testing.DenseModels;
import org.reachline.testing.ExactScans;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.PolledTimers;

final class IdleTurnsTest {
    @Test
    void aMarkingGainsTheStatesAfterAnyNumberOfIdleScans() {
        Nets nets = new Nets(Task.of(Models.parse("""
                module Cell { place waiting = 1, solving, moving = 1, out
                  transition sample : waiting[10, 12] -> solving  transition refresh : solving -> waiting
                  transition arrive : moving[45, 47] -> out }
                configuration Line { instance cell : Cell }""")));
        SetGraph graph = new SetGraph(
                new MarkingCodec(nets, MarkingCodec.WIDEST),
                ClockSetKind.ZONES,
                new MemoryAccount(new MemoryPool(1 << 26)));
        StateSets entry = graph.newSources(1);
        graph.entry(0, (marking, set) -> entry.add(marking, 0, set));

        long added = new IdleTurns(graph).follow(entry.markings, 0, entry.sets[0], entry.sets[0]);

        // The stroke has lasted 0, 10 to 12, 20 to 24, 30 to 36, or 40 to 47.
        assertThat(graph.sets().store().size(ClockSets.unionOf(added))).isEqualTo(1 + 3 + 5 + 7 + 8);
        assertThat(graph.sets().store().size(ClockSets.newOf(added))).isEqualTo(1 + 3 + 5 + 7 + 8);
    }

    @ParameterizedTest
    @CsvSource({"single, 1", "concurrent, 1", "single, 3"})
    void scannedLinesAreCountedLikeTheInterpreter(String firing, int threads, @TempDir Path folder) {
        assertCountedLikeTheInterpreter(
                12, seed -> scannedLine(new SplittableRandom(seed)) + "firing " + firing, threads, folder);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void soAreLinesUnderAnExactScan(int threads, @TempDir Path folder) {
        assertThat(ScanCycle.of(new Nets(ExactScans.task(0))).period()).isPositive();
        assertCountedLikeTheInterpreter(Integer.getInteger("reachline.seeds", 100), ExactScans::text, threads, folder);
    }

    /** So many timers divide the scan's guard into too many cases to list, so only those of the set at hand are worked out. */
    @ParameterizedTest
    @ValueSource(strings = {"2, 2", "2, 3"})
    void turnsAreNotSkippedPastTheTimersThatAScanPolls(String period, @TempDir Path folder) {
        String line = """
                module Scan { output event solve = run  place waiting = 1  transition run : waiting[%s] -> waiting }
                module Timer(delay) { input event solve  place running = 1, done
                  transition elapse : running[delay, inf] -> done on solve }
                configuration Line { instance scan : Scan
                  instance a : Timer(21)  instance b : Timer(27)  instance c : Timer(33)
                  instance d : Timer(39)  instance e : Timer(45)
                  connect scan.solve -> a.solve, b.solve, c.solve, d.solve, e.solve }""".formatted(period);

        assertCountedLikeTheInterpreter(1, _ -> line, 1, folder);
    }

    /** For a long run, or to replay one seed, set {@code -Dreachline.seed=FIRST -Dreachline.seeds=COUNT}. */
    @Test
    void timersThatAScanPollsStartsAndResetsAreCountedAndJudgedByTheDefinitions(@TempDir Path folder) {
        long first = Long.getLong("reachline.seed", 0);
        try (LocalExplorer explorer = new LocalExplorer(folder, new MemoryPool(1 << 28), new TaskSpaces())) {
            for (long seed = first; seed < first + Long.getLong("reachline.seeds", 60); seed++) {
                DenseModels.Sample sample = PolledTimers.sample(seed);
                Outcome outcome = withZones(sample.task(), explorer, seed % 8 == 7 ? 3 : 1);

                assertThatCode(() -> Outcomes.assertRight(sample.task(), outcome))
                        .as("seed %d:%n%s", seed, sample.text())
                        .doesNotThrowAnyException();
            }
        }
    }

    @Test
    void mostOfThoseTimersAreHeldAsProducts() {
        assertThat(LongStream.range(0, 40).mapToObj(PolledTimers::sample))
                .filteredOn(sample -> ScanCycle.of(new Nets(sample.task())).period() > 0)
                .hasSizeGreaterThan(20);
    }

    private static Outcome withZones(Task task, LocalExplorer explorer, int threads) {
        CheckOptions options = new CheckOptions(false, CheckOptions.Method.ZONES, 0, Long.MAX_VALUE, false, 5_000);
        CanonicalTask canonical = CanonicalTask.of(task);
        return canonical.restore(
                explorer.start(canonical.bytes(), options, threads).outcome().join());
    }

    private static void assertCountedLikeTheInterpreter(
            int seeds, IntFunction<String> lines, int threads, Path folder) {
        try (LocalExplorer explorer = new LocalExplorer(folder, new MemoryPool(1 << 28), new TaskSpaces())) {
            for (int seed = 0; seed < seeds; seed++) {
                String text = lines.apply(seed);
                Task task = Task.of(Models.parse(text));

                Outcomes.assertAgree(task, PlainExplorer.explore(task), withZones(task, explorer, threads), text);
            }
        }
    }

    /** A scan with one or two timed phases drives a timer and a cylinder, beside a lamp that blinks by itself. */
    private static String scannedLine(SplittableRandom random) {
        int scan = random.nextInt(2, 4);
        int stroke = random.nextInt(20, 28);
        return """
                module Scan { output event solve = run  place waiting = 1, solving
                  transition sample : waiting[%d, %d] -> solving  transition run : solving[0, %d] -> waiting }
                module Press { input event solve  place moving = 1, out, dwelling
                  transition arrive : moving[%d, %d] -> out  transition see : out -> dwelling on solve
                  transition leave : dwelling[%d, inf] -> moving on solve }
                module Lamp { place lit = 1, dark
                  transition off : lit[2, 3] -> dark  transition up : dark[%d, 3] -> lit }
                configuration Line { instance scan : Scan  instance press : Press  instance lamp : Lamp
                  connect scan.solve -> press.solve }
                """.formatted(
                        scan,
                        scan + 1,
                        random.nextInt(2),
                        stroke,
                        stroke + random.nextInt(4),
                        random.nextInt(1, 15),
                        random.nextInt(1, 4));
    }
}
