package org.reachline.explore.untimed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.explore.forward.Owners.deliverAll;
import static org.reachline.explore.forward.Owners.takeTurn;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.reachline.explore.forward.Owners;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

class PackedRepairTest {
    private static final int OWNERS = 3;

    private static final Task COUNTERS = Task.of(Models.markedCounters());
    private static final Share EXPECTED =
            PlainExplorer.explore(COUNTERS).shares().getFirst();

    private final PackedGraphs graphs = new PackedGraphs(COUNTERS, Store.NONE);
    private final byte[] encoding = graphs.chooseEncoding();
    private final PackedSpace space = new PackedSpace(COUNTERS, graphs, new WorkLimits(4, 1 << 8));

    /** A lost state is often found again from its own successor. If it then used its hint, each would leave a step to the other. */
    @Test
    void noStepIsLeftOutWheneverAnOwnerIsLost() {
        assertThat(graphs.open(encoding).hintBits()).isPositive();
        for (long seed = 0; seed < 400; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            short[] owners = new short[ShardMap.SHARDS];
            for (int shard = 0; shard < owners.length; shard++) {
                owners[shard] = (short) Math.max(0, random.nextInt(-2, OWNERS));
            }
            assertThat(shareAfterLoss(new ShardMap(new byte[0], owners), random.nextInt(1, 12)))
                    .as("seed %d", seed)
                    .isEqualTo(EXPECTED);
        }
    }

    /** The first owner is the one that is lost. */
    private Share shareAfterLoss(ShardMap map, int turns) {
        List<Shards> owners = new ArrayList<>();
        for (int self = 0; self < OWNERS; self++) {
            owners.add(newOwner(map, self));
        }
        owners.getFirst().addEntries();
        deliverAll(owners);
        for (int turn = 0; turn < turns; turn++) {
            takeTurn(owners);
        }
        owners.set(0, newOwner(map, 0)).close();
        owners.forEach(owner -> ((MemoryShards) owner).beginRepair(map.shardsOf(0)));
        settle(owners);
        owners.getFirst().addEntries();
        settle(owners);
        while (takeTurn(owners)) {}
        Share share = Owners.tally(owners)
                .toShare(COUNTERS.model()
                        .configurations()
                        .getFirst()
                        .transitions()
                        .size());
        owners.forEach(Shards::close);
        return share;
    }

    private Shards newOwner(ShardMap map, int self) {
        Shards owner = space.newShards(encoding, new MemoryPool(64 << 20), self);
        owner.assign(map, self);
        return owner;
    }

    private static void settle(List<Shards> owners) {
        do {
            owners.forEach(Shards::settle);
            deliverAll(owners);
        } while (!owners.stream().allMatch(Shards::settled));
    }
}
