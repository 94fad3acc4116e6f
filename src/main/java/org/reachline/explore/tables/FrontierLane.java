package org.reachline.explore.tables;

import java.util.List;
import org.reachline.platform.memory.MemoryAccount;

/**
 * One thread's part of a {@link SharedFrontier}. It catches up with the rounds and admissions whenever it is used, so whoever
 * begins one need not touch it. Thread-safe, but for its {@link #queues}.
 */
final class FrontierLane {
    private static final int READY_PER_TAKEN = 8;

    // Visits that are made so many at a time are cheap, and are taken in larger portions.
    private static final int MANY = 32;
    private static final int READY_PER_TAKEN_IF_CHEAP = 4;
    private static final int FEWEST_TAKEN_IF_CHEAP = 8;

    final RecordQueue ready;
    final RecordQueue nextRound;
    final RecordQueue held;

    // These are as of its last use, and are read without the lock.
    private volatile Turn turn;
    private volatile int readySize;
    private volatile int nextSize;
    private volatile int heldSize;

    /** How many rounds have begun, and how many of those have admitted the held markings. */
    record Turn(long rounds, long admissions) {}

    FrontierLane(int words, Turn turn, MemoryAccount memory) {
        this.turn = turn;
        ready = new RecordQueue(words, memory);
        nextRound = new RecordQueue(words, memory);
        held = new RecordQueue(words, true, memory);
    }

    List<RecordQueue> queues() {
        return List.of(ready, nextRound, held);
    }

    /** Returns about how many markings are ready in a turn. */
    int readyIn(Turn now) {
        Turn own = turn;
        return readySize
                + (own.rounds() < now.rounds() ? nextSize : 0)
                + (own.admissions() < now.admissions() ? heldSize : 0);
    }

    int nextRoundSize() {
        return nextSize;
    }

    boolean hasHeld() {
        return heldSize > 0;
    }

    /** Takes over the markings that a thread has gathered for it in some turn. The round after that one may have begun meanwhile. */
    synchronized void add(Turn then, RecordQueue moreReady, RecordQueue moreNext) {
        catchUp(then);
        ready.take(moreReady, moreReady.size());
        (then.rounds() < turn.rounds() ? ready : nextRound).take(moreNext, moreNext.size());
        publish();
    }

    synchronized void hold(Turn now, RecordQueue more) {
        catchUp(now);
        held.take(more, more.size());
        publish();
    }

    /** Gives some ready markings, and tells if there were any. They will not see each other's successors, so it keeps a part. */
    synchronized boolean give(Turn now, RecordQueue taker, int most) {
        catchUp(now);
        int portion = most >= MANY
                ? Math.max(FEWEST_TAKEN_IF_CHEAP, ready.size() / READY_PER_TAKEN_IF_CHEAP)
                : Math.ceilDiv(ready.size(), READY_PER_TAKEN);
        int count = Math.min(Math.min(portion, ready.size()), most);
        taker.take(ready, count);
        publish();
        return count > 0;
    }

    /** Is called after its queues have been changed. */
    void publish() {
        readySize = ready.size();
        nextSize = nextRound.size();
        heldSize = held.size();
    }

    private void catchUp(Turn now) {
        if (turn.rounds() < now.rounds()) {
            ready.takeAll(nextRound);
            if (turn.admissions() < now.admissions()) {
                ready.takeAll(held);
            }
            publish();
            turn = now;
        }
    }
}
