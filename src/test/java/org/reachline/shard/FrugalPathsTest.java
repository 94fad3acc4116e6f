package org.reachline.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.encoding.PackedGraphs;
import org.reachline.graph.OutgrownException;
import org.reachline.shard.packed.PackedSpace;
import org.reachline.shard.timed.ClockSetSpace;
import org.reachline.store.Store;
import org.reachline.symbolic.marking.MarkingCodec;
import org.reachline.task.MemoryPool;
import org.reachline.task.Task;
import org.reachline.task.Witness;
import org.reachline.testing.DenseModels;
import org.reachline.testing.MemoryFiles;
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

    private static Portions portions(long seed) {
        return new Portions(1 << 10, 16 << seed % 9);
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
