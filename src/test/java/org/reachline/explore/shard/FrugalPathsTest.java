package org.reachline.explore.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.testing.DenseModels;
import org.reachline.testing.MemoryFiles;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

class FrugalPathsTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 200);

    @Test
    void clockSetsGiveAShortestPathToEveryGoal() {
        for (long seed = 0; seed < SEEDS; seed++) {
            Task task = seed % 4 == 0
                    ? RandomModels.task(seed)
                    : DenseModels.sampleOfWholeLanguage(seed).task();
            assertShortest(new ClockSetSpace(task, portions(seed)), new byte[MarkingCodec.WIDEST], seed);
        }
    }

    @Test
    void packedStatesDoToo() {
        for (long seed = 0; seed < SEEDS; seed++) {
            Task task = RandomModels.untimedTask(seed);
            StateSpace space = new PackedSpace(task, new PackedGraphs(task, Store.NONE), portions(seed));
            assertShortest(space, fittingEncoding(space, space.chooseEncoding()), seed);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 1000", "true, 1500", "true, 2500", "false, 200", "false, 300", "false, 500"})
    void statesThatExceedTheMemoryManyTimesCostNoPath(boolean timed, int kibibytes) {
        int tokens = timed ? 50 : 80;
        Task task = Task.of(Models.parse(tradingCounters(tokens, timed ? "[0, 5]" : "")));
        StateSpace space = timed ? new ClockSetSpace(task, WorkLimits.DEFAULT) : new PackedSpace(task);
        byte[] encoding = timed ? new byte[MarkingCodec.WIDEST] : fittingEncoding(space, space.chooseEncoding());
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

    /** Another task takes all free memory for one step, wherever the search then is. */
    @Test
    void forgettingAtAnyMomentLeavesThePathsRightAndShortest() {
        int recovered = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            Task task = DenseModels.sampleOfWholeLanguage(seed).task();
            List<Witness> expected = PlainExplorer.explore(task).witnesses();
            MemoryPool memory = new MemoryPool(1 << 28);
            SplittableRandom random = new SplittableRandom(seed);
            boolean forgot = false;
            try (PathSearch search = new ClockSetSpace(task, portions(seed))
                    .frugalPaths(
                            new byte[MarkingCodec.WIDEST],
                            expected.stream().map(Witness::goal).toList(),
                            memory,
                            new MemoryFiles())) {
                for (boolean more = true; more; ) {
                    long before = memory.usedBytes();
                    long taken = random.nextInt(6) == 0 ? memory.limitBytes() - before : 0;
                    memory.reserve(taken);
                    more = search.advance();
                    memory.release(taken);
                    forgot |= before > 0 && memory.usedBytes() == 0;
                }
                List<Witness> found = search.witnesses();
                for (int index = 0; index < found.size(); index++) {
                    if (!found.get(index).traceLeftOut()) {
                        assertThat(PlainExplorer.confirms(task.model(), found.get(index)))
                                .as("seed %d", seed)
                                .isTrue();
                        assertThat(found.get(index).moves())
                                .hasSameSizeAs(expected.get(index).moves());
                    }
                }
                recovered += forgot && found.stream().noneMatch(Witness::traceLeftOut) ? 1 : 0;
            }
        }
        assertThat(recovered).isGreaterThan(SEEDS / 50);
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
