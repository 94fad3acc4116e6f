package org.reachline.explore.backward;

import java.util.stream.IntStream;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.BatchStore;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.ShardFunction;

/** What a worker's shards still answer once their markings have gone to {@link SetOwner}s. Those charge their memory to them. */
abstract class CountedShards implements BackwardShards {
    final BatchStore files;
    private final Shards counted;

    CountedShards(Shards counted, BatchStore files) {
        this.files = files;
        this.counted = counted;
    }

    /** Returns the groups that have markings. */
    static IntStream groupsOf(MarkingStore store) {
        return IntStream.range(0, ShardFunction.GROUPS).filter(group -> store.sizeOf(group) > 0);
    }

    @Override
    public final void assign(ShardMap map, int self) {}

    @Override
    public final long[] states() {
        return counted.states();
    }

    @Override
    public long memoryBytes() {
        return counted.memoryBytes();
    }

    @Override
    public final long takeHelpedNanos() {
        return counted.takeHelpedNanos();
    }

    @Override
    public void close() {
        try (files) {
            counted.close();
        }
    }
}
