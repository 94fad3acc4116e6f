package org.reachline.explore.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.reachline.explore.message.RoundSummary;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.StageEnd;
import org.reachline.explore.shard.RoundAdmission;
import org.reachline.explore.shard.RoundWork;
import org.reachline.explore.shard.ShardExchange;

/**
 * Keeps one owner in step with all others, during one epoch. Used by that worker's thread.
 *
 * <p>In a round an owner expands what is pending. It then sends each stage of its {@link Hops} in turn, and waits to hear
 * from those that send it that stage. After the last it has all of the round's batches, and its {@link RoundSummary}. Rounds
 * affect the order of the search, and never its result.
 *
 * <p>Two things would cost the whole group what they cost one owner. A pause of one holds all up, so all collect their
 * garbage in the same round. And states that get a round ahead stay ahead, so that each later marking is expanded once for
 * them and once for the rest. So a round's batches wait for that round, and all owners hold after the same one.
 *
 * <p>The order to hold reaches the owners in different rounds, but all get the same orders in the same sequence. So each
 * counts them, and a summary has the highest count. An owner begins the next round once it has been told to go on after that
 * many. No owner then waits in a round that the others do not begin.
 *
 * <p>An owner whose wait has run out lacks a part of the summary, and may begin a round before which the others hold. They
 * see that from its count, and pass that round on without expanding.
 */
final class RoundKeeper {
    /** No owner expands for longer in one round, since its mail and any cut wait meanwhile. */
    private static final long LONGEST_WORK_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The end of a stage may be lost, or its sender paused. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int EXPANDING = -1;

    private final ShardExchange shards;
    private final BatchExchange exchange;
    private final int self;
    private final int[][] targets;
    private final int[][] sources;
    private final RoundAdmission admission;

    /** By owner: the last round that it has ended towards this one. */
    private final int[] heard;

    /** By owner: its count of ended holds, as it last told it. */
    private final int[] endedHoldsOf;

    /** The bundles of later rounds. */
    private List<SearchMessage.Bundle> ahead = new ArrayList<>();

    private RoundSummary summary = RoundSummary.NONE;
    private RoundSummary lastSummary = RoundSummary.NONE;
    private boolean running;
    private boolean toldToHold = true;
    private int holds;

    /** How often it had been told to hold when it was last told to go on. */
    private int endedHolds = -1;

    private int round = 1;
    private int stage;
    private long sinceNanos;

    RoundKeeper(ShardExchange shards, BatchExchange exchange, int self, boolean ofZones) {
        admission = new RoundAdmission(ofZones);
        this.shards = shards;
        this.exchange = exchange;
        this.self = self;
        targets = new int[exchange.hops.stages()][];
        sources = new int[targets.length][];
        for (int index = 0; index < targets.length; index++) {
            targets[index] = exchange.hops.targets(index);
            sources[index] = exchange.hops.sources(index);
        }
        heard = new int[exchange.owners().size()];
        endedHoldsOf = new int[heard.length];
    }

    void accept(SearchMessage.Bundle bundle) {
        if (running && bundle.round() > round) {
            ahead.add(bundle);
            return;
        }
        exchange.accept(bundle.batches());
        StageEnd end = bundle.stageEnd();
        if (end != null) {
            heard[end.owner()] = Math.max(heard[end.owner()], bundle.round());
            endedHoldsOf[end.owner()] = Math.max(endedHoldsOf[end.owner()], end.endedHolds());
            summary = bundle.round() >= round ? summary.and(end.summary()) : summary;
        }
    }

    /** Takes an order to search or to hold. Repeating one changes nothing. */
    void obey(boolean hold) {
        holds += hold && !toldToHold ? 1 : 0;
        endedHolds = hold ? endedHolds : holds;
        toldToHold = hold;
    }

    /** Whether a round is running, or the next is due. */
    boolean isActive() {
        return running || mayGoOn() || isAwaited();
    }

    boolean isExpanding() {
        return stage == EXPANDING;
    }

    boolean isOverdue(long nowNanos) {
        return nowNanos - sinceNanos >= LONGEST_WORK_NANOS;
    }

    /** Begins the next round, if that is due. */
    void beginIfDue(long nowNanos) {
        if (running || !isActive()) {
            return;
        }
        if (!mayGoOn()) {
            running = true;
            stage = EXPANDING;
            summary = summary.and(new RoundSummary(RoundWork.NONE, lastSummary.collect(), lastSummary.holds()));
            nextStage(nowNanos);
            return;
        }
        if (lastSummary.collect()) {
            shards.collectGarbage();
        }
        shards.beginRound(admission.admitsAfter(lastSummary.mostWork()));
        running = true;
        stage = EXPANDING;
        sinceNanos = nowNanos;
    }

    /** Sends what there is credit for. What is left goes in a later round. */
    void endExpanding(long nowNanos) {
        summary = summary.and(new RoundSummary(shards.roundWork(), shards.hasMuchGarbage(), holds));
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

    /** The round's batches have been taken in. */
    void end(long nowNanos) {
        lastSummary = summary;
        summary = RoundSummary.NONE;
        round++;
        running = false;
        beginIfDue(nowNanos);
        List<SearchMessage.Bundle> waiting = ahead;
        ahead = new ArrayList<>();
        waiting.forEach(this::accept);
    }

    private boolean mayGoOn() {
        return endedHolds >= lastSummary.holds();
    }

    /** Whether another owner has begun the next round without knowing that this one holds before it. */
    private boolean isAwaited() {
        for (int owner = 0; owner < heard.length; owner++) {
            if (heard[owner] >= round && endedHoldsOf[owner] < lastSummary.holds()) {
                return true;
            }
        }
        return false;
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
            exchange.endStage(targets[stage], round, new StageEnd(self, summary, endedHolds));
        }
    }
}
