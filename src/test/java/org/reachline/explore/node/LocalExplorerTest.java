package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.canonical.CanonicalTask;
import org.reachline.explore.Exploration;
import org.reachline.graph.OutgrownException;
import org.reachline.shard.ScratchFile;
import org.reachline.shard.ShardMap;
import org.reachline.shard.Shards;
import org.reachline.shard.StateSpace;
import org.reachline.task.CheckOptions;
import org.reachline.task.MemoryPool;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.RandomModels;

class LocalExplorerTest {
    private static final CheckOptions OPTIONS = Grids.options(0, Long.MAX_VALUE, 5_000);

    @TempDir
    Path folder;

    private final MemoryPool memory = new MemoryPool(1 << 28);

    private LocalExplorer explorer(MemoryPool pool) {
        return new LocalExplorer(folder, pool, Grids.TASKS);
    }

    @Test
    void agreesWithTheInterpreter() {
        try (LocalExplorer explorer = explorer(memory)) {
            for (long seed = 0; seed < 100; seed++) {
                byte[] task = CanonicalTask.of(RandomModels.task(seed)).bytes();
                Outcomes.assertRight(
                        CanonicalTask.decode(task),
                        explorer.start(task, OPTIONS, 2).outcome().join());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 50000, 4", "5, 16, 1", "5, 16, 4", "20, 2, 3"})
    void exploresDeepAndWideGraphsAndCleansUp(int counters, int side, int threads) {
        try (LocalExplorer explorer = explorer(memory)) {
            Grids.assertExplored(
                    explorer.start(Grids.grid(counters, side), OPTIONS, threads)
                            .outcome()
                            .join(),
                    counters,
                    side);
            assertThat(new RunFolders(folder).runs()).isEmpty();
            assertThat(memory.usedBytes()).isZero();
        }
    }

    @Test
    void anInterruptedCheckResumesOnOtherThreads() {
        byte[] task = Grids.grid(6, 14);
        try (LocalExplorer first = explorer(memory)) {
            Exploration exploration = first.start(task, Grids.options(0, Long.MAX_VALUE, 0), 2);
            RunFolders folders = new RunFolders(folder);
            while (!exploration.outcome().isDone()
                    && folders.runs().stream()
                            .noneMatch(run -> Files.exists(folders.folderOf(run).resolve("checkpoints")))) {
                Thread.onSpinWait();
            }
        }
        try (LocalExplorer second = explorer(memory)) {
            Outcome outcome = second.start(task, OPTIONS, 3).outcome().join();
            Grids.assertExplored(outcome, 6, 14);
            assertThat(outcome.work().resumedStates()).isPositive();
        }
    }

    /** The walks that guess the widths are short, and the last counter fills only after thousands of steps. */
    @Test
    void anOutgrownEncodingStillGivesTheCounts() {
        Task late = Task.of(Models.parse("""
                module Late {
                  place left = 300000, done, spare = 1, full
                  transition count : left -> done
                  transition fill : 300000 * done + spare -> 1000 * full
                  transition never : 2000 * full -> 3000 * full
                  transition empty : full ->
                }
                configuration C { instance late : Late }"""));
        byte[] task = CanonicalTask.of(late).bytes();
        StateSpace space = Grids.TASKS.open(task);
        try (Shards shards = space.newShards(space.chooseEncoding(), memory, new ScratchFile(folder), 0);
                LocalExplorer explorer = explorer(memory)) {
            shards.assign(ShardMap.even(new byte[0], 1), 0);
            shards.addEntries();
            assertThatThrownBy(() -> Stream.generate(shards::expand).allMatch(any -> any))
                    .isInstanceOf(OutgrownException.class);
            Outcome outcome = explorer.start(task, Grids.options(2, Long.MAX_VALUE, 0), 2)
                    .outcome()
                    .join();
            assertThat(outcome.shares().getFirst().states()).isEqualTo(301_002);
            assertThat(outcome.shares().getFirst().edges()).isEqualTo(301_001);
        }
    }

    @Test
    void theSameTaskCanRunTwiceAtOnce() {
        byte[] task = Grids.grid(5, 14);
        try (LocalExplorer explorer = explorer(memory)) {
            List<Exploration> both = List.of(explorer.start(task, OPTIONS, 1), explorer.start(task, OPTIONS, 1));
            both.forEach(
                    exploration -> Grids.assertExplored(exploration.outcome().join(), 5, 14));
        }
    }

    @Test
    void givesNoCountPastTheStateLimit() {
        try (LocalExplorer explorer = explorer(memory)) {
            Grids.assertExplored(
                    explorer.start(Grids.grid(2, 10), Grids.options(0, 100, 5_000), 1)
                            .outcome()
                            .join(),
                    2,
                    10);
            assertThatThrownBy(explorer.start(Grids.grid(2, 10), Grids.options(0, 99, 5_000), 1)
                            .outcome()::join)
                    .hasCauseInstanceOf(NoVerdictException.class)
                    .hasMessageContaining("more than 99 states");
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 5000", "3, 0"})
    void aGraphLargerThanMemoryIsCountedWithTheDisk(int threads, long checkpointMillis) {
        MemoryPool small = new MemoryPool(4 << 20);
        byte[] rings = CanonicalTask.of(Task.of(Models.parse("""
                module Ring {
                  place a = 8, b, c
                  transition ab : a -> b  transition bc : b -> c  transition ca : c -> a
                }
                configuration C { instance p : Ring instance q : Ring instance r : Ring instance s : Ring }"""))).bytes();
        try (LocalExplorer explorer = explorer(small)) {
            Outcome outcome = explorer.start(rings, Grids.options(threads, Long.MAX_VALUE, checkpointMillis), threads)
                    .outcome()
                    .join();
            assertThat(outcome.shares().getFirst().states()).isEqualTo(45 * 45 * 45 * 45);
            assertThat(outcome.shares().getFirst().edges()).isEqualTo(4 * 108 * 45 * 45 * 45);
            assertThat(small.usedBytes()).isZero();
        }
    }

    @Test
    void givesNoCountWhenMemoryCannotEvenHoldTheBuffers() {
        MemoryPool small = new MemoryPool(1 << 16);
        try (LocalExplorer explorer = explorer(small)) {
            assertThatThrownBy(explorer.start(Grids.grid(8, 16), OPTIONS, 2).outcome()::join)
                    .hasCauseInstanceOf(NoVerdictException.class)
                    .hasMessageContaining("out of memory");
            assertThat(small.usedBytes()).isZero();
        }
    }
}
