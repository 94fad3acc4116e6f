package org.reachline.explore.worker;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.reachline.explore.message.RoundEnd;
import org.reachline.shard.RoundWork;
import org.reachline.shard.Shards;

/**
 * Keeps one owner roughly in step with its neighbours, during one epoch. Used by that worker's thread.
 *
 * <p>In a round an owner takes in what earlier rounds sent, expands, and then sends its successors and tells every
 * neighbour. It starts the next round once they have all finished this one. Rounds affect the order of the search, and
 * never its result. The constants are measured in {@code journal/spreading-sets.md}.
 */
final class Rounds {
    /** More would save work, but leave most owners idle for most of the time. */
    private static final int MOST_ROUNDS_PER_ADMISSION = 8;

    /** Less work for each owner is not worth the messages of a round. */
    private static final long LEAST_WORK = 3_000;

    /** No owner works or waits for longer in one round: mail is held up meanwhile, and the end of a round may be lost. */
    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Shards shards;
    private final int self;
    private final Int2ObjectOpenHashMap<RoundEnd> latest = new Int2ObjectOpenHashMap<>();
    private Stage stage = Stage.ABSORBING;
    private int round = 1;
    private int lastAdmission;
    private int knownAdmission;
    private double admittedWork;
    private long stageNanos;

    private enum Stage {
        ABSORBING,
        EXPANDING,
        WAITING
    }

    Rounds(Shards shards, int self, int[] neighbours, long nowNanos) {
        stageNanos = nowNanos;
        this.shards = shards;
        this.self = self;
        for (int neighbour : neighbours) {
            latest.put(neighbour, new RoundEnd(neighbour, 0, 0, RoundWork.NONE));
        }
    }

    void accept(RoundEnd end) {
        if (latest.containsKey(end.owner()) && latest.get(end.owner()).round() < end.round()) {
            latest.put(end.owner(), end);
            knownAdmission = Math.max(knownAdmission, end.lastAdmission());
        }
    }

    /** Returns the last round whose batches may be taken in now. */
    int lastDeliverable() {
        return stage == Stage.WAITING ? round : round - 1;
    }

    /** Is asked once nothing is left to take in. */
    boolean mayExpand() {
        if (stage == Stage.ABSORBING) {
            stage = Stage.EXPANDING;
            shards.beginRound(admit());
        }
        return stage == Stage.EXPANDING;
    }

    boolean waiting() {
        return stage == Stage.WAITING;
    }

    boolean overdue(long nowNanos) {
        return nowNanos - stageNanos >= LONGEST_NANOS;
    }

    /** Ends this owner's work in the round. Returns what to tell the neighbours. */
    RoundEnd end(long nowNanos) {
        stage = Stage.WAITING;
        stageNanos = nowNanos;
        return new RoundEnd(self, round, lastAdmission, shards.roundWork());
    }

    /** Begins another round if it is time to, and returns 0 then, or else the most nanoseconds left to wait. */
    long beginIfDue(long nowNanos) {
        int finishedByAll =
                latest.values().stream().mapToInt(RoundEnd::round).min().orElse(round);
        if (finishedByAll < round && !overdue(nowNanos)) {
            return stageNanos + LONGEST_NANOS - nowNanos;
        }
        round = Math.max(round, finishedByAll) + 1;
        stageNanos = nowNanos;
        stage = Stage.ABSORBING;
        return 0;
    }

    /** Old markings are near enough to rest once they take no more work than the last new ones did. */
    private boolean admit() {
        admittedWork = Math.max(admittedWork, mean(RoundWork::first));
        boolean ebbed = mean(RoundWork::repeated) <= Math.max(LEAST_WORK, admittedWork);
        if (knownAdmission > lastAdmission) {
            lastAdmission = knownAdmission;
        } else if (ebbed || round - lastAdmission >= MOST_ROUNDS_PER_ADMISSION) {
            lastAdmission = round;
        } else {
            return false;
        }
        admittedWork = 0;
        return true;
    }

    private double mean(ToLongFunction<RoundWork> part) {
        return latest.values().stream()
                .map(RoundEnd::work)
                .mapToLong(part)
                .average()
                .orElse(0);
    }
}
