package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.canonical.CanonicalTask;
import org.reachline.task.MemoryPool;
import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.task.Witness;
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

    @Test
    void aSearchThatStillGrowsManyfoldDoesNotGoToDisk() {
        String text = "module M { place a = 1, b  transition t : a -> b }\nconfiguration C { %s }"
                .formatted(lines(200, "instance m# : M"));
        assertThatThrownBy(() -> explore(text, 128 << 20, Long.MAX_VALUE))
                .hasMessageEndingWith("out of memory: the limit of 128 MiB is reached");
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
