package org.reachline.explore.forward;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.ShardMap;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.OutgrownException;

/**
 * The small search that a trial runs beside the real one, which has the first claim on the memory. It takes none until its first step, and
 * once it is over it stays so. One thread uses it at a time.
 */
final class TrialSearch<S extends MemoryShards> implements AutoCloseable {
    /** It takes a quarter of the room up to this much, and ends when that gets short. */
    private static final long MOST_BYTES = 64 << 20;

    private final Function<MemoryPool, S> newShards;
    private final MemoryAccount memory;
    private @Nullable S shards;
    private boolean over;

    TrialSearch(Function<MemoryPool, S> newShards, MemoryPool pool) {
        this.newShards = newShards;
        memory = new MemoryAccount(pool);
    }

    /** Ends it first if the memory has become short. */
    boolean isOver() {
        if (memory.roomBytes() < memory.heldBytes()) {
            close();
        }
        return over;
    }

    /** Expands its shards once, and shows them to the trial. If either fails, it ends and returns false. It is not over. */
    boolean step(Consumer<S> trial) {
        try {
            if (shards == null) {
                memory.take(Math.clamp(memory.roomBytes() / 4, 0, MOST_BYTES));
                shards = newShards.apply(new MemoryPool(memory.heldBytes()));
                shards.assign(ShardMap.even(new byte[0], 1), 0);
                shards.addEntries();
            }
            shards.expand();
            trial.accept(shards);
            return true;
        } catch (OutgrownException | NoVerdictException _) {
            // Either these shards need far more memory than usual, or the real search will meet the same by itself.
            close();
            return false;
        }
    }

    @Override
    public void close() {
        over = true;
        if (shards != null) {
            shards.close();
            shards = null;
        }
        memory.close();
    }
}
