package org.reachline.explore.worker;

import org.reachline.explore.group.Session;
import org.reachline.explore.message.Round;
import org.reachline.shard.Shards;

/**
 * Where one owner is in its {@link Round}: it takes in what earlier rounds sent, expands, and then sends and waits. Used
 * by that worker's thread.
 */
final class CurrentRound {
    private final Session session;
    private final Shards shards;
    private Round round = Round.NONE;
    private Stage stage = Stage.OVER;
    private long endNanos;

    private enum Stage {
        ABSORBING,
        EXPANDING,
        OVER
    }

    CurrentRound(Session session, Shards shards) {
        this.session = session;
        this.shards = shards;
    }

    void begin(Round next) {
        round = next;
        stage = exists() ? Stage.ABSORBING : Stage.OVER;
        endNanos = session.nanoTime() + next.longestNanos();
        if (!exists()) {
            shards.endRounds();
        }
    }

    boolean exists() {
        return round.number() != Round.NONE.number();
    }

    int number() {
        return round.number();
    }

    /** Whether there is a round that is not over. */
    boolean expanding() {
        return stage != Stage.OVER;
    }

    /** Returns the last round whose batches may be taken in now. */
    int lastDeliverable() {
        return !exists() ? Integer.MAX_VALUE : expanding() ? round.number() - 1 : round.number();
    }

    /** Is asked once nothing is left to take in. */
    boolean mayExpand() {
        if (stage == Stage.ABSORBING) {
            stage = Stage.EXPANDING;
            shards.beginRound(round.admits());
        }
        return !exists() || expanding();
    }

    /** Takes note of whether the owner found something to do just now. */
    void worked(boolean busy) {
        if (!busy || (stage == Stage.EXPANDING && session.nanoTime() - endNanos > 0)) {
            stage = Stage.OVER;
        }
    }
}
