package org.reachline.explore.tables;

import static java.util.Objects.requireNonNull;
import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.RoundAdmission;
import org.reachline.explore.shard.RoundWork;
import org.reachline.platform.memory.MemoryAccount;

/**
 * The order in which markings with pending states are expanded. A record's two ints are the marking's visited set and its
 * shard. One thread uses it at a time.
 *
 * <p>It goes in rounds. A set that enters another group of shards waits for the next round, and any other joins the present
 * one. The interleavings of the same steps then reach a marking together, and the union of their sets is far simpler than
 * its parts. A marking that was never expanded is held back for a round with an {@link RoundAdmission}.
 *
 * <p>Several owners are told when a round begins. One that is alone begins its own, and admits only at rest.
 * While it has a team of threads, its markings are in a {@link SharedFrontier}. Owners that run freely have a {@link DepthOrder} in place of rounds.
 */
public final class MarkingFrontier {
    private static final int READY_PER_TAKEN = 4;
    private static final int REMEMBERED_ROUNDS = 64;

    /** A team takes on threads at little cost, so it follows a search that widens sooner. */
    private static final int ROUNDS_TO_RISE = 8;

    /** Work that is seldom repeated is on small sets. It takes longer than it counts for, and is shared more evenly. */
    private static final int SMALL_SETS_WEIGHT = 3;

    public final RecordQueue ready;
    private final RecordQueue nextRound;
    private final RecordQueue held;
    private final MemoryAccount memory;
    private @Nullable SharedFrontier shared;
    private @Nullable DepthOrder byDepth;
    private boolean alone = true;

    /** Whether several owners are in a round that also admits the markings which are found during it. */
    private boolean admitting;

    private RoundWork total = RoundWork.NONE;
    private long admittedWork;
    private long firstWork;
    private long repeatedWork;
    private double usualRoundWork;

    MarkingFrontier(int words, MemoryAccount memory) {
        this.memory = memory;
        ready = new RecordQueue(words, memory);
        nextRound = new RecordQueue(words, memory);
        held = new RecordQueue(words, true, memory);
    }

    List<RecordQueue> queues() {
        if (byDepth != null) {
            return byDepth.queues();
        }
        return shared == null
                ? ownQueues()
                : Stream.concat(ownQueues().stream(), shared.queues().stream()).toList();
    }

    private List<RecordQueue> ownQueues() {
        return List.of(ready, nextRound, held);
    }

    /** Begins a burst of so many threads. */
    SharedFrontier share(int threads) {
        if (shared == null || shared.threads() != threads) {
            gather();
            shared = new SharedFrontier(ready.words, threads, memory);
        }
        shared.begin(ownQueues());
        return shared;
    }

    /** Takes its markings back from the threads, if they have them. One thread can take none until then. */
    public void gather() {
        if (shared != null) {
            List<RecordQueue> own = ownQueues();
            List<RecordQueue> theirs = shared.queues();
            for (int index = 0; index < theirs.size(); index++) {
                own.get(index % own.size())
                        .take(theirs.get(index), theirs.get(index).size());
                theirs.get(index).free();
            }
            shared.free();
            shared = null;
        }
    }

    /** A burst has taken this much. */
    public void recordBurst(RoundWork work) {
        firstWork += work.first();
        repeatedWork += work.repeated();
        long rounds = requireNonNull(shared).takeRounds();
        if (rounds > 0) {
            double rise = (double) (firstWork + repeatedWork) / rounds - usualRoundWork;
            usualRoundWork += rise * Math.min(1, (double) rounds / (rise > 0 ? ROUNDS_TO_RISE : REMEMBERED_ROUNDS));
            total = total.plus(roundWork());
            firstWork = 0;
            repeatedWork = 0;
        }
    }

    void add(int[] markings, int at, int visited, int shard, boolean fromOtherGroup) {
        RecordQueue queue = byDepth != null
                ? byDepth.queueFor(fromOtherGroup)
                : visited == EMPTY && !admitting ? held : fromOtherGroup ? nextRound : ready;
        queue.add(markings, at, visited, shard);
    }

    public int size() {
        return queues().stream().mapToInt(RecordQueue::size).sum();
    }

    public boolean hasNext() {
        return !ready.isEmpty()
                || (byDepth != null && byDepth.hasWaiting())
                || (alone && !(nextRound.isEmpty() && held.isEmpty()));
    }

    /**
     * Returns how many markings to take from {@link #ready} next, at least one. They will not see each other's successors,
     * so they are only a small part of those that are ready.
     */
    public int prepare(int most) {
        if (byDepth != null) {
            byDepth.turnToLowest();
        } else if (ready.isEmpty()) {
            turnRound(nextRound.isEmpty());
        }
        return Math.clamp(ready.size() / READY_PER_TAKEN, 1, most);
    }

    public void beginRound(boolean admit) {
        alone = false;
        admitting = admit;
        turnRound(admit);
    }

    /** Takes the lowest depth first from now on. */
    public void runFreely() {
        ready.takeAll(nextRound);
        ready.takeAll(held);
        if (byDepth == null) {
            byDepth = new DepthOrder(ready, memory);
        }
    }

    /** Returns the depth of the markings that are ready, which is 0 in rounds. */
    public int depth() {
        return byDepth == null ? 0 : byDepth.depth();
    }

    /** Says at which depth the next sets from other groups arrive. */
    public void expectAt(int depth) {
        if (byDepth != null) {
            byDepth.expectAt(depth);
        }
    }

    public void goOnAlone() {
        if (byDepth != null) {
            byDepth.end();
            byDepth = null;
        }
        alone = true;
        admitting = false;
    }

    /** Some visits, of which some were a marking's first, have taken this much. */
    public void recordWork(long work, int visits, int firstVisits) {
        if (byDepth != null) {
            byDepth.recordWork(work, visits);
            return;
        }
        firstWork += work * firstVisits / visits;
        repeatedWork += work * (visits - firstVisits) / visits;
    }

    /** Returns the work of a recent round. Those that several owners would not have waited for count as none. */
    public long usualRoundWork() {
        if (byDepth != null) {
            return byDepth.workOf(size());
        }
        return (long) (usualRoundWork * (RoundAdmission.repeatsLittle(total) ? SMALL_SETS_WEIGHT : 1));
    }

    public RoundWork roundWork() {
        return new RoundWork(firstWork, repeatedWork);
    }

    private void turnRound(boolean admit) {
        boolean counts = !alone || firstWork > 0 || !RoundAdmission.hasEbbed(repeatedWork, admittedWork);
        usualRoundWork += (firstWork + repeatedWork - (counts ? usualRoundWork : 0)) / REMEMBERED_ROUNDS;
        total = total.plus(roundWork());
        admittedWork = firstWork > 0 ? firstWork : admittedWork;
        firstWork = 0;
        repeatedWork = 0;
        ready.takeAll(nextRound);
        if (admit) {
            ready.takeAll(held);
        }
    }
}
