package org.reachline.explore.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.message.Batch;

/**
 * The batches that have reached their owner during one epoch. Used by that worker's thread.
 *
 * <p>A batch may refer to what its sender said earlier. So each sender's are given out in their order, and none after one
 * that is lost.
 */
final class Inbox {
    private final int[] nextSequence;
    private final Deque<Batch> ready = new ArrayDeque<>();
    private final Map<Position, Batch> early = new HashMap<>();

    private record Position(int sender, int sequence) {}

    Inbox(int owners) {
        nextSequence = new int[owners];
    }

    /** Returns false, and drops the batch, if it has had that before. */
    boolean add(Batch batch) {
        int sender = batch.sender();
        if (sender == Batch.NO_OWNER) {
            ready.add(batch);
        } else if (batch.sequence() < nextSequence[sender]) {
            return false;
        } else if (batch.sequence() > nextSequence[sender]) {
            early.put(new Position(sender, batch.sequence()), batch);
        } else {
            for (Batch next = batch; next != null; next = takeEarly(sender)) {
                ready.add(next);
                nextSequence[sender]++;
            }
        }
        return true;
    }

    /** Returns, by sender, how many batches have arrived before the first that is missing. */
    int[] received() {
        return nextSequence.clone();
    }

    /** Drops the batches that wait behind a missing one. */
    void dropEarly() {
        early.clear();
    }

    @Nullable
    Batch poll() {
        return ready.poll();
    }

    private @Nullable Batch takeEarly(int sender) {
        return early.isEmpty() ? null : early.remove(new Position(sender, nextSequence[sender]));
    }
}
