package org.reachline.explore.forward;

import com.google.common.math.LongMath;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.EncodingTrial;
import org.reachline.explore.shard.ShardMap;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.graph.OutgrownException;

/**
 * Tells whether a search should start again with zones, although its nets spoke against them. It searches with zones, in the same order, on a
 * small part of the search's work. They win if they have found more states all the same. The figures are in {@code journal/zones.md}.
 */
final class ZoneTrial implements EncodingTrial {
    /** The trial does at most this part of the search's work. */
    private static final int SEARCH_PER_TRIAL = 16;

    // In portions, of which a thousand take one or two seconds: the search's work before the trial begins, and the most
    // of its own.
    private static final int LEAST_SEARCH_WORK = 512;
    private static final int MOST_WORK = 512;

    /** Diagrams of long timers may take minutes for one marking, so a silent search is taken to work at this pace. */
    private static final int NANOS_PER_WORK = 50;

    /** Zones of short timers hold fewer states for their work. They must not win against a search that was merely held up. */
    private static final int LEAST_STATES_PER_WORK = 300;

    /** The search has the first claim on the memory. The trial takes a quarter of the room up to this much, and ends when that gets short. */
    private static final long MOST_BYTES = 64 << 20;

    private final byte[] encoding;
    private final Function<MemoryPool, ClockSetShards> newShards;
    private final MemoryAccount memory;
    private final long portion;

    private @Nullable ClockSetShards shards;
    private boolean over;
    private long searchStates;
    private long silentWork;
    private long work;

    /** The zones had at least so many states at their last count. */
    private long states;

    private long workAtCount;

    ZoneTrial(byte[] encoding, Function<MemoryPool, ClockSetShards> newShards, int portion, MemoryPool pool) {
        this.encoding = encoding;
        this.newShards = newShards;
        this.portion = portion;
        memory = new MemoryAccount(pool);
    }

    @Override
    public void noteSilence(long nanos) {
        silentWork = nanos / NANOS_PER_WORK;
    }

    @Override
    public boolean advance(long reportedWork, long statesOfSearch, int mostThreads) {
        long searchWork = reportedWork + silentWork;
        searchStates = statesOfSearch;
        if (memory.roomBytes() < memory.heldBytes()) {
            close();
        }
        if (over || searchWork < LEAST_SEARCH_WORK * portion || work * SEARCH_PER_TRIAL >= searchWork) {
            return false;
        }
        try {
            if (shards == null) {
                memory.take(Math.clamp(memory.roomBytes() / 4, 0, MOST_BYTES));
                shards = newShards.apply(new MemoryPool(memory.heldBytes()));
                shards.assign(ShardMap.even(new byte[0], 1), 0);
                shards.addEntries();
            }
            searchOn(shards);
        } catch (OutgrownException | NoVerdictException _) {
            // Either zones need much memory, or the search will meet the same by itself.
            close();
        }
        return true;
    }

    private void searchOn(ClockSetShards zones) {
        zones.expand();
        work += zones.takeWork();
        boolean complete = zones.pendingMarkings() == 0;
        if (complete || work >= 2 * workAtCount) {
            count(zones, complete);
        }
        if (complete || work > MOST_WORK * portion) {
            close();
        }
    }

    /** A state may be both visited and pending, so until the end only half of the sum is sure. */
    private void count(ClockSetShards zones, boolean complete) {
        ClockSets sets = zones.graph.sets().store();
        long before = sets.work();
        long[] sum = {0};
        zones.store.updatePart(
                set -> {
                    sum[0] = LongMath.saturatedAdd(sum[0], sets.size(set));
                    return set;
                },
                0,
                1);
        states = complete ? sum[0] : sum[0] / 2;
        work += sets.work() - before;
        workAtCount = work;
    }

    @Override
    public int wantedCores() {
        return 0;
    }

    @Override
    public boolean wins(int threads, int nodes) {
        return states > Math.max(searchStates, LEAST_STATES_PER_WORK * work);
    }

    @Override
    public byte[] encoding() {
        return encoding;
    }

    @Override
    public long pendingWork() {
        return 0;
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

    @Override
    public String toString() {
        return "zones, at %d work for %d states, where the search has %d".formatted(work, states, searchStates);
    }
}
