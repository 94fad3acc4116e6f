package org.reachline.cluster.schedule;

import java.util.Comparator;

/** Takes cores back from a group when the queue stands still. Its run rejoins the queue with a checkpoint. */
final class Preemption {
    /** How long the queue waits for a job that holds most of the cluster, and how long for any other. */
    private static final long DOMINANT_MILLIS = 3_000;

    private static final long OTHER_MILLIS = 20_000;

    /** A run that needs its nodes for their memory cannot carry on with fewer, so it gets a long turn. */
    private static final long WHOLE_NODES_MILLIS = 120_000;

    /** An attempt that takes longer than this to suspend is ended without its checkpoint. */
    private static final long SUSPENSION_MILLIS = 60_000;

    private final Attempts attempts;

    Preemption(Attempts attempts) {
        this.attempts = attempts;
    }

    /** Suspends the largest group of a job that holds more than its due beside the one that waits. */
    void makeRoom(Job waiter, long blockedMillis, int totalCores, long nowMillis) {
        if (attempts.all().stream().anyMatch(attempt -> attempt.suspended() && !attempt.trial())) {
            return;
        }
        attempts.all().stream()
                .filter(attempt -> attempt.cores > 1 && attempt.exploring() && attempt.run.spread() == 0)
                .filter(attempt -> attempt.payer.cores > 2 * (waiter.cores + 1))
                .filter(attempt ->
                        Math.min(blockedMillis, nowMillis - attempt.startedMillis) >= turnMillis(attempt, totalCores))
                .max(Comparator.comparingInt(attempt -> attempt.cores))
                .ifPresent(attempt -> attempt.suspend(nowMillis));
    }

    void endOverdueSuspensions(long nowMillis) {
        attempts.all().stream()
                .filter(attempt -> nowMillis - attempt.suspendedMillis().orElse(nowMillis) > SUSPENSION_MILLIS)
                .toList()
                .forEach(attempts::requeue);
    }

    private static long turnMillis(Attempt attempt, int totalCores) {
        if (attempt.run.setbacks.wholeNodes() > 0) {
            return WHOLE_NODES_MILLIS;
        }
        return attempt.payer.cores > totalCores * 3 / 4 ? DOMINANT_MILLIS : OTHER_MILLIS;
    }
}
