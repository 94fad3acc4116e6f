package org.reachline.explore.worker;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.reachline.explore.disk.SpillBudget;
import org.reachline.explore.disk.SpilledShards;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.Spill;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.platform.memory.MemoryPool;

/** Opens a worker's shards, in memory or on disk. */
final class Tables {
    private Tables() {}

    static SpillFiles filesOf(SearchSession session, SearchParty seat) {
        return session.files().spillFiles(CheckpointId.spillPrefix(session.attempt(), seat.number()));
    }

    static Shards open(SearchSession session, SearchParty seat, WaveOrder.Join join) {
        MemoryPool pool = session.environment().memory();
        // Tables with one seed would fill each other in the order of their slots, which clusters.
        SplittableRandom seeds = new SplittableRandom(HashCommon.mix(session.attempt()) + seat.number());
        Supplier<MemoryShards> inMemory = () -> session.space().newShards(join.encoding(), pool, seeds.nextLong());
        Spill spill = join.spill();
        if (spill == null) {
            return inMemory.get();
        }
        return new SpilledShards(
                session.space().task().model().configurations().size(),
                inMemory,
                stored -> session.space().turnBackward(join.encoding(), stored, pool),
                filesOf(session, seat),
                new SpillBudget(
                        pool,
                        spill,
                        session.environment().limits().freeSwaps(),
                        bytes -> session.noteSpilled(seat, bytes)));
    }
}
