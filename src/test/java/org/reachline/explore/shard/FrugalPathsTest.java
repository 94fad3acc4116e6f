package org.reachline.explore.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.TaskSpaces;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.states.graph.OutgrownException;
import org.reachline.testing.MemoryFiles;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

class FrugalPathsTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 200);

    @Test
    void everyGoalGetsAShortestPath() {
        for (long seed = 0; seed < SEEDS; seed++) {
            Task task = RandomModels.untimedTask(seed);
            StateSpace space = new PackedSpace(task, new PackedGraphs(task, Store.NONE), portions(seed));
            assertShortest(space, fittingEncoding(space, space.chooseEncoding()), seed);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 300, 500})
    void statesThatExceedTheMemoryManyTimesCostNoPath(int kibibytes) {
        int tokens = 80;
        Task task = Task.of(Models.parse(tradingCounters(tokens, "")));
        StateSpace space = new PackedSpace(task);
        byte[] encoding = fittingEncoding(space, space.chooseEncoding());
        MemoryPool memory = new MemoryPool(1024L * kibibytes);
        MemoryFiles files = new MemoryFiles();
        List<Goal> goals = List.of(new Goal(Goal.Kind.INVARIANT, 0, 0), new Goal(Goal.Kind.DEADLOCK, 0, 0));

        try (PathSearch search = space.frugalPaths(encoding, goals, memory, files)) {
            while (search.advance()) {}

            assertThat(search.witnesses())
                    .hasSize(2)
                    .allMatch(witness -> witness.moves().size() == 3 * (tokens - 2) + 1
                            && PlainExplorer.confirms(task.model(), witness));
        }
        assertThat(files.contents).isEmpty();
        assertThat(memory.usedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 2_500})
    void clockSetsAreSearchedBackwardsInstead(int kibibytes, @TempDir Path folder) {
        assertTimedPathsAreFound(kibibytes, folder);
    }

    /** The counts and the verdicts must stand even so. */
    @Test
    void memoryThatSufficesForATimedCountSufficesForItsPaths(@TempDir Path folder) {
        assertTimedPathsAreFound(1_000, folder);
    }

    private static void assertTimedPathsAreFound(int kibibytes, Path folder) {
        byte[] task = CanonicalTask.of(Task.of(Models.parse(tradingCounters(50, "[0, 5]"))))
                .bytes();
        MemoryPool memory = new MemoryPool(1024L * kibibytes);
        try (LocalExplorer explorer = new LocalExplorer(folder, memory, new TaskSpaces())) {
            Outcome outcome =
                    explorer.start(task, CheckOptions.DEFAULT, 1).outcome().join();

            assertThat(outcome.complete()).isTrue();
            assertThat(outcome.shares().getFirst().states()).isEqualTo(51 * 51 * 51 + 3 * 3 * 3);
            assertThat(outcome.witnesses()).hasSize(2);
            assertThat(memory.usedBytes()).isZero();
            assertThat(outcome.missingPaths()).as("the paths that are missing").isZero();
            assertThat(outcome.witnesses())
                    .allMatch(witness -> !witness.traceLeftOut()
                            && PlainExplorer.confirms(CanonicalTask.decode(task).model(), witness));
        }
    }

    /** Two counters go back a step at a time, and one all the way at once. Only a far corner leads to the fault. */
    private static String tradingCounters(int tokens, String window) {
        return """
            module Plant {
              place a = %1$d, b = %1$d, c = %1$d, x, y, z, ok = 1, fault
              transition upX : a -> x when ok  transition downX : x -> a when ok
              transition upY : b -> y when ok  transition downY : y -> b when ok
              transition upZ : c -> z when ok  transition empty : %1$d * z -> %1$d * c when ok
              transition fail : ok%2$s + %3$d * x + %3$d * y + %3$d * z -> fault }
            configuration Line { instance plant : Plant  invariant safe : not plant.fault }
            """.formatted(tokens, window, tokens - 2);
    }

    private static WorkLimits portions(long seed) {
        return new WorkLimits(1 << 10, 16 << seed % 9);
    }

    private static byte[] fittingEncoding(StateSpace space, byte[] encoding) {
        try (Shards shards = space.newShards(encoding, new MemoryPool(1 << 28), 1)) {
            shards.assign(ShardMap.even(new byte[0], 1), 0);
            shards.addEntries();
            while (shards.expand()) {}
            return encoding;
        } catch (OutgrownException outgrown) {
            return fittingEncoding(space, space.widen(encoding, outgrown.source()));
        }
    }

    private static void assertShortest(StateSpace space, byte[] encoding, long seed) {
        List<Witness> expected = PlainExplorer.explore(space.task()).witnesses();
        MemoryPool memory = new MemoryPool(1 << 28);
        MemoryFiles files = new MemoryFiles();
        try (PathSearch search =
                space.frugalPaths(encoding, expected.stream().map(Witness::goal).toList(), memory, files)) {
            while (!expected.isEmpty() && search.advance()) {}

            assertThat(search.witnesses())
                    .as("seed %d", seed)
                    .allMatch(witness -> !witness.traceLeftOut()
                            && PlainExplorer.confirms(space.task().model(), witness))
                    .extracting(witness -> witness.moves().size())
                    .isEqualTo(expected.stream()
                            .map(witness -> witness.moves().size())
                            .toList());
        }
        assertThat(files.contents).isEmpty();
        assertThat(memory.usedBytes()).isZero();
    }
}
