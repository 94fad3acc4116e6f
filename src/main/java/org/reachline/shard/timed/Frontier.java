package org.reachline.shard.timed;

import static org.reachline.clocks.Sets.EMPTY;

import java.util.List;
import org.reachline.shard.RoundWork;
import org.reachline.task.MemoryAccount;

/**
 * The order in which markings with pending states are expanded. A record's two ints are the marking's visited set and its
 * shard. One thread uses it at a time.
 *
 * <p>It is first in, first out. The interleavings of the same steps then reach a marking together, and the union of their
 * sets is far simpler than its parts. To keep that among several owners they work in rounds, and a set that enters
 * another group of shards waits for the next round, even if it keeps its owner.
 *
 * <p>A marking that was never expanded is held back until the others are at rest, or until a round admits it. It then
 * starts from a full set, where it would otherwise be expanded many times with thin ones, at two or three times the cost.
 */
final class Frontier {
    private static final int READY_PER_TAKEN = 4;
    private static final int REMEMBERED_VISITS = 1 << 10;

    final RecordQueue ready;
    private final RecordQueue nextRound;
    private final RecordQueue held;
    private boolean inRounds;
    private long firstWork;
    private long repeatedWork;
    private double usualWork;

    Frontier(int words, MemoryAccount memory) {
        ready = new RecordQueue(words, memory);
        nextRound = new RecordQueue(words, memory);
        held = new RecordQueue(words, memory);
    }

    List<RecordQueue> queues() {
        return List.of(ready, nextRound, held);
    }

    void add(int[] markings, int at, int visited, int shard, boolean fromOtherGroup) {
        (visited == EMPTY ? held : inRounds && fromOtherGroup ? nextRound : ready).add(markings, at, visited, shard);
    }

    int size() {
        return ready.size() + nextRound.size() + held.size();
    }

    boolean hasNext() {
        return !ready.isEmpty() || (!inRounds && !held.isEmpty());
    }

    /**
     * Returns how many markings to take from {@link #ready} next, at least one. They will not see each other's successors,
     * so they are only a small part of those that are ready, unless none was expanded before.
     */
    int prepare(int most) {
        if (ready.isEmpty()) {
            ready.takeAll(held);
        }
        return Math.clamp(ready.size() / READY_PER_TAKEN, 1, most);
    }

    void beginRound(boolean admit) {
        inRounds = true;
        firstWork = 0;
        repeatedWork = 0;
        ready.takeAll(nextRound);
        if (admit) {
            ready.takeAll(held);
        }
    }

    void endRounds() {
        inRounds = false;
        ready.takeAll(nextRound);
    }

    /** Some visits, of which some were a marking's first, have taken this much. */
    void recordWork(long work, int visits, int firstVisits) {
        usualWork += (work - usualWork * visits) / REMEMBERED_VISITS;
        firstWork += work * firstVisits / visits;
        repeatedWork += work * (visits - firstVisits) / visits;
    }

    /** Guesses the work of expanding each listed marking once. */
    long pendingWork() {
        return (long) (size() * usualWork);
    }

    RoundWork roundWork() {
        return new RoundWork(firstWork, repeatedWork);
    }
}
