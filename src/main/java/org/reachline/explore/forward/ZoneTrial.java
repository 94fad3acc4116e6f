package org.reachline.explore.forward;

import com.google.common.math.LongMath;
import java.util.function.Function;
import org.reachline.explore.shard.EncodingTrial;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.clocks.ClockSets;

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

    private final byte[] encoding;
    private final TrialSearch<ClockSetShards> search;
    private final long portion;

    private long searchStates;
    private long silentWork;
    private long work;

    /** The zones had at least so many states at their last count. */
    private long states;

    private long workAtCount;

    ZoneTrial(byte[] encoding, Function<MemoryPool, ClockSetShards> newShards, int portion, MemoryPool pool) {
        this.encoding = encoding;
        this.portion = portion;
        search = new TrialSearch<>(newShards, pool);
    }

    @Override
    public void noteSilence(long nanos) {
        silentWork = nanos / NANOS_PER_WORK;
    }

    @Override
    public boolean advance(long reportedWork, long statesOfSearch, int mostThreads) {
        long searchWork = reportedWork + silentWork;
        searchStates = statesOfSearch;
        if (search.isOver() || searchWork < LEAST_SEARCH_WORK * portion || work * SEARCH_PER_TRIAL >= searchWork) {
            return false;
        }
        var _ = search.step(this::note);
        return true;
    }

    private void note(ClockSetShards zones) {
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
        search.close();
    }

    @Override
    public String toString() {
        return "zones, at %d work for %d states, where the search has %d".formatted(work, states, searchStates);
    }
}
