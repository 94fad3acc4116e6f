package org.reachline.explore.worker;

import java.util.concurrent.TimeUnit;
import org.reachline.explore.message.StageEnd;
import org.reachline.shard.Admission;
import org.reachline.shard.RoundWork;
import org.reachline.shard.Shards;

/**
 * Keeps one owner in step with all others, during one epoch. Used by that worker's thread.
 *
 * <p>In a round an owner expands what is pending. It then sends each stage of its {@link Hops} in turn, and waits to hear
 * from those that send it that stage. After the last it has all of the round's batches, and knows the most work that any
 * owner did. So all decide alike on the next {@link Admission}. Rounds affect the order of the search, and never its result.
 */
final class Rounds {
    /** No owner expands for longer in one round, since its mail waits meanwhile. */
    private static final long LONGEST_WORK_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The end of a stage may be lost, or its sender paused. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int EXPANDING = -1;

    private final Shards shards;
    private final Exchange exchange;
    private final int self;
    private final int[][] targets;
    private final int[][] sources;
    private final Admission admission;

    /** By owner: the last round that it has ended towards this one. */
    private final int[] heard;

    /** The most work that is known of this round and of the next, by their parity. */
    private final RoundWork[] mostWork = {RoundWork.NONE, RoundWork.NONE};

    private int round;
    private int stage;
    private long sinceNanos;

    /** It begins as if a round had just ended. */
    Rounds(Shards shards, Exchange exchange, int self) {
        this.shards = shards;
        this.exchange = exchange;
        this.self = self;
        stage = exchange.hops.stages();
        targets = new int[stage][];
        sources = new int[stage][];
        for (int index = 0; index < stage; index++) {
            targets[index] = exchange.hops.targets(index);
            sources[index] = exchange.hops.sources(index);
        }
        admission = new Admission();
        heard = new int[exchange.owners().size()];
    }

    void accept(StageEnd end) {
        heard[end.owner()] = Math.max(heard[end.owner()], end.round());
        if (end.round() >= round) {
            mostWork[end.round() & 1] = mostWork[end.round() & 1].max(end.mostWork());
        }
    }

    boolean isExpanding() {
        return stage == EXPANDING;
    }

    boolean isOverdue(long nowNanos) {
        return nowNanos - sinceNanos >= LONGEST_WORK_NANOS;
    }

    /** Sends what there is credit for. What is left goes in a later round. */
    void endExpanding(long nowNanos) {
        mostWork[round & 1] = mostWork[round & 1].max(shards.roundWork());
        while (exchange.pack()) {
            // Each call packs some.
        }
        nextStage(nowNanos);
    }

    /** Sends the stages whose turn has come. Returns 0 once none is left, and else the most nanoseconds to wait. */
    long exchange(long nowNanos) {
        while (stage < sources.length) {
            long leftNanos = sinceNanos + LONGEST_WAIT_NANOS - nowNanos;
            if (leftNanos > 0 && !hasHeardAll()) {
                return leftNanos;
            }
            nextStage(nowNanos);
        }
        return 0;
    }

    /** The last round has ended, and its batches have been taken in. */
    void begin(long nowNanos) {
        shards.beginRound(admission.admitsAfter(mostWork[round & 1]));
        mostWork[round++ & 1] = RoundWork.NONE;
        stage = EXPANDING;
        sinceNanos = nowNanos;
    }

    private boolean hasHeardAll() {
        for (int source : sources[stage]) {
            if (heard[source] < round) {
                return false;
            }
        }
        return true;
    }

    private void nextStage(long nowNanos) {
        sinceNanos = nowNanos;
        if (++stage < targets.length) {
            exchange.endStage(targets[stage], new StageEnd(self, round, mostWork[round & 1]));
        }
    }
}
