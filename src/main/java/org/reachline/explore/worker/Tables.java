package org.reachline.explore.worker;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.Order;
import org.reachline.explore.message.Seat;
import org.reachline.explore.message.Spill;
import org.reachline.shard.Shards;
import org.reachline.shard.spill.SpillBudget;
import org.reachline.shard.spill.SpilledShards;
import org.reachline.task.MemoryPool;

/** Opens a worker's shards, in memory or on disk. */
final class Tables {
    /** A limit that an unbounded model reaches within about twenty times the time that it took to fill the memory. */
    private static final int DISK_PER_MEMORY = 8;

    private static final long LEAST_DISK_BYTES = 4L << 30;

    private Tables() {}

    static Shards open(Session session, Seat seat, Order.Join join) {
        MemoryPool pool = session.environment().memory();
        // Tables with one seed would fill each other in the order of their slots, which clusters.
        SplittableRandom seeds = new SplittableRandom(HashCommon.mix(session.attempt()) + seat.number());
        Supplier<Shards> inMemory = () -> session.space().newShards(join.encoding(), pool, seeds.nextLong());
        Spill spill = join.spill();
        if (spill == null) {
            return inMemory.get();
        }
        long memoryBytes = pool.surelyGrantedBytes() / spill.workersPerNode();
        return new SpilledShards(
                session.space().task().model().configurations().size(),
                inMemory,
                session.files().spillFiles(CheckpointId.spillPrefix(session.attempt(), seat.number())),
                new SpillBudget(
                        memoryBytes,
                        Math.max(LEAST_DISK_BYTES / spill.workersPerNode(), DISK_PER_MEMORY * memoryBytes),
                        spill.swappingNanos()),
                session::nanoTime);
    }
}
