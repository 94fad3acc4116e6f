package org.reachline.explore.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.KeptShards;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.Models;

class SurvivingTablesTest {
    /** The states of an unfinished repair are dropped at the next. If they counted, the survivors would seem to be ahead of a checkpoint that has far more. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statesThatWereMadeAgainCountAsKeptOnlyOnceTheSearchHasGoneOn(boolean wentOn) {
        PackedSpace space = new PackedSpace(Task.of(Models.markedCounters()));
        byte[] encoding = space.chooseEncoding();
        ShardMap map = ShardMap.even(new byte[0], 1);
        try (SurvivingTables tables =
                new SurvivingTables(space.newShards(encoding, new MemoryPool(64 << 20), 0), encoding)) {
            BitSet lost = map.shardsOf(0);
            tables.beginEpoch(new WaveOrder.Assign(1, List.of(), map), new BatchLinks(1, 0, 0), true);
            tables.shards.assign(map, 0);
            tables.shards.beginRepair(lost);
            tables.shards.addEntries();
            while (tables.shards.settle()) {}
            long remade = Arrays.stream(tables.shards.states()).sum();
            if (wentOn) {
                tables.noteSearched();
            }

            KeptShards kept = ((Note.Survived) tables.muster(0).getFirst()).shards();

            assertThat(remade).isPositive();
            assertThat(kept.states()).isEqualTo(wentOn ? remade : 0);
        }
    }

    @Test
    void checkpointsThatFaultsCutShortDoNotPileUpBeforeTheOneThatIsLoaded() {
        List<Object> checkpointsBack = new ArrayList<>();
        MemoryShards shards =
                Reflection.newProxy(MemoryShards.class, (_, method, arguments) -> switch (method.getName()) {
                    case "states" -> new long[1];
                    case "refire" -> checkpointsBack.add(arguments[0]);
                    default -> null;
                });
        SurvivingTables tables = new SurvivingTables(shards, new byte[0]);
        tables.beginEpoch(
                new WaveOrder.Assign(1, List.of(), ShardMap.even(new byte[0], 1)), new BatchLinks(1, 0, 0), true);
        tables.noteSearched();
        CheckpointId committed = new CheckpointId(1, 1);
        tables.noteSaved(committed);

        for (int attempt = 2; attempt < 5; attempt++) {
            tables.noteSaved(new CheckpointId(attempt, 1));
            tables.refire(committed, new BitSet(), new BitSet());
        }
        tables.refire(committed, new BitSet(), new BitSet());

        assertThat(checkpointsBack).containsExactly(2, 2, 2, 1);
    }
}
