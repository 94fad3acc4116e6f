package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.reachline.shard.RoundWork;

/**
 * The order in which markings with pending states are expanded. One thread uses it at a time.
 *
 * <p>It is first in, first out. The interleavings of the same steps then reach a marking together, and the union of their
 * sets is far simpler than its parts. To keep that among several owners they work in rounds, and a set that enters
 * another shard waits for the next round, even if it keeps its owner.
 *
 * <p>A marking that was never expanded is held back until the others are at rest, or until a round admits it. It then
 * starts from a full set, where it would otherwise be expanded many times with thin ones, at two or three times the cost.
 */
final class Frontier {
    private static final int READY_PER_TAKEN = 64;
    private static final int REMEMBERED_VISITS = 1 << 10;

    private final IntArrayFIFOQueue ready = new IntArrayFIFOQueue();
    private final IntArrayFIFOQueue nextRound = new IntArrayFIFOQueue();
    private final IntArrayFIFOQueue held = new IntArrayFIFOQueue();
    private boolean inRounds;
    private long firstWork;
    private long repeatedWork;
    private double usualWork;

    void add(int marking, boolean expandedBefore, boolean fromOtherShard) {
        (!expandedBefore ? held : inRounds && fromOtherShard ? nextRound : ready).enqueue(marking);
    }

    int size() {
        return ready.size() + nextRound.size() + held.size();
    }

    boolean hasNext() {
        return !ready.isEmpty() || (!inRounds && !held.isEmpty());
    }

    /**
     * Replaces the contents of a list by the next markings, at least one. They will not see each other's successors, so
     * they are only a small part of those that are ready.
     */
    void take(int most, IntArrayList markings) {
        if (ready.isEmpty()) {
            makeReady(held);
        }
        markings.clear();
        for (int left = Math.clamp(ready.size() / READY_PER_TAKEN, 1, most); left > 0; left--) {
            markings.add(ready.dequeueInt());
        }
    }

    void beginRound(boolean admit) {
        inRounds = true;
        firstWork = 0;
        repeatedWork = 0;
        makeReady(nextRound);
        if (admit) {
            makeReady(held);
        }
    }

    void recordWork(int work, boolean expandedBefore) {
        usualWork += (work - usualWork) / REMEMBERED_VISITS;
        firstWork += expandedBefore ? 0 : work;
        repeatedWork += expandedBefore ? work : 0;
    }

    /** Guesses the work of expanding each listed marking once. */
    long pendingWork() {
        return (long) (size() * usualWork);
    }

    RoundWork roundWork() {
        return new RoundWork(firstWork, repeatedWork);
    }

    void clear() {
        inRounds = false;
        ready.clear();
        nextRound.clear();
        held.clear();
    }

    private void makeReady(IntArrayFIFOQueue waiting) {
        while (!waiting.isEmpty()) {
            ready.enqueue(waiting.dequeueInt());
        }
    }
}
