package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.Models;

/** Models that are made to exhaust a node. Each ends by itself, frees its memory, and leaves no files. */
class HardModelsTest {
    @TempDir
    Path folder;

    private Outcome explore(String text, long memoryBytes, long maxStates) {
        byte[] task = CanonicalTask.of(Task.of(Models.parse(text))).bytes();
        MemoryPool memory = new MemoryPool(memoryBytes);
        try (LocalExplorer explorer = new LocalExplorer(folder, memory, Grids.TASKS)) {
            return explorer.start(task, Grids.options(0, maxStates, 5_000), 2)
                    .outcome()
                    .join();
        } finally {
            assertThat(memory.usedBytes()).isZero();
            assertThat(folder.toFile().list()).containsExactly("locks");
        }
    }

    private static String lines(int count, String line) {
        return IntStream.range(0, count)
                .mapToObj(index -> line.replace("#", "" + index))
                .collect(Collectors.joining("\n"));
    }

    /** The goal looks like the start, yet lies behind the far corner. So a guided search would have to hold most markings. */
    @ParameterizedTest
    @CsvSource({"'', 60, 6", "'[0, 1]', 30, 6"})
    void aGoalThatMisleadsTheGuidedSearchHasItsPathInTheMemoryOfTheCount(String window, int side, int mebibytes) {
        String text = """
                module Axis { output condition far = not near  place near = %d, gone
                  transition out : near%s -> gone  transition back : gone%2$s -> near }
                module Trap { input condition x, y, z  place ok = 1, fault  transition boom : ok -> fault when x and y and z }
                configuration C { instance a : Axis  instance b : Axis  instance c : Axis  instance trap : Trap
                  connect a.far -> trap.x  connect b.far -> trap.y  connect c.far -> trap.z
                  invariant safe : trap.ok or a.gone + b.gone + c.gone > 0 }""".formatted(side, window);

        assertThat(explore(text, mebibytes << 20, Long.MAX_VALUE).witnesses())
                .filteredOn(witness -> witness.goal().kind() == Goal.Kind.INVARIANT)
                .singleElement()
                .matches(witness -> witness.moves().size() > 6 * side);
    }

    /** When the memory is full, nearly all the states that are known have yet to be expanded. */
    @Test
    void aSearchThatStillGrowsManyfoldIsCountedOnDisk() {
        String text = "module M { place k = 4\n%s }\nconfiguration C { instance m : M }"
                .formatted(lines(80, "place a# = 1  transition t# : k + a# ->"));
        assertThat(explore(text, 24 << 20, Long.MAX_VALUE).shares().getFirst().states())
                .isEqualTo(1 + 80 + 3_160 + 82_160 + 1_581_580);
    }

    @Test
    void aModelThatGrowsBehindTestsForZeroEndsAndItsBuffersAreNamed() {
        assertThatThrownBy(() -> explore(Models.GROWS_BEHIND_TESTS_FOR_ZERO, 128 << 20, 200_000))
                .hasMessageContaining("more than 200000 states")
                .hasMessageContaining("buffers with the most values");
    }

    @Test
    void thousandsOfRivalsForOneTokenDoNotOverflowTheStack() {
        Outcome outcome = explore(
                "module M { place a = 1, b, p = 1, q  transition go : a -> b\n%s }\nconfiguration C { instance m : M }"
                        .formatted(lines(4_000, "transition t# : p -> q on go")),
                256 << 20,
                Long.MAX_VALUE);
        assertThat(outcome.shares().getFirst().states()).isEqualTo(2);
        assertThat(outcome.shares().getFirst().edges()).isEqualTo(4_000);
    }

    @Test
    void aDeadlockTooDeepToTraceIsStillFound() {
        Outcome outcome = explore(
                "module M { place todo = 300000, done  transition t : todo[1,inf] -> done }\n"
                        + "configuration C { instance m : M }",
                256 << 20,
                Long.MAX_VALUE);
        assertThat(outcome.shares().getFirst().states()).isEqualTo(300_001);
        assertThat(outcome.witnesses()).singleElement().matches(Witness::traceLeftOut);
    }

    @Test
    void manyDeepViolationsShareOneLimitOnTheirTraces() {
        Outcome outcome = explore(
                "module M { place todo = 20000, done  transition t : todo -> done }\n"
                        + "configuration C { instance m : M\n%s }".formatted(lines(100, "invariant i# : m.todo > #")),
                256 << 20,
                Long.MAX_VALUE);
        assertThat(outcome.witnesses()).hasSize(101);
        assertThat(outcome.witnesses().stream()
                        .mapToInt(witness -> witness.moves().size())
                        .sum())
                .isBetween(1, Witness.MAX_MOVES);
    }
}
