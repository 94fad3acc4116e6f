package org.reachline.cluster.schedule;

import java.util.Comparator;

/**
 * Takes cores back from a group when the queue stands still, or lasts long beside a group with over a third of the
 * cluster. Its run rejoins the queue with a checkpoint.
 */
final class Preemption {
    /** How long the queue waits for a job that holds most of the cluster, and how long for any other. */
    private static final long DOMINANT_MILLIS = 3_000;

    private static final long OTHER_MILLIS = 20_000;

    /** A run that needs its nodes for their memory cannot carry on with fewer, so it gets a long turn. */
    private static final long WHOLE_NODES_MILLIS = 120_000;

    /** An attempt that takes longer than this to suspend is ended without its checkpoint. */
    private static final long SUSPENSION_MILLIS = 60_000;

    /** For how long the queue has not been empty, and for how long it has not moved. */
    record Wait(long backlogMillis, long blockedMillis) {}

    private final Attempts attempts;

    Preemption(Attempts attempts) {
        this.attempts = attempts;
    }

    /** Suspends the largest group of a job that holds more than its due beside the one that waits. */
    void makeRoom(Job waiter, Wait wait, int totalCores, long nowMillis) {
        if (attempts.all().stream().anyMatch(attempt -> attempt.suspended() && !attempt.trial())) {
            return;
        }
        attempts.all().stream()
                .filter(attempt -> attempt.cores > 1 && attempt.exploring() && attempt.run.spread() == 0)
                .filter(attempt -> attempt.payer.cores > 2 * (waiter.cores + 1))
                .filter(attempt -> overstays(attempt, wait, totalCores, nowMillis))
                .max(Comparator.comparingInt(attempt -> attempt.cores))
                .ifPresent(attempt -> attempt.suspend(nowMillis));
    }

    void endOverdueSuspensions(long nowMillis) {
        attempts.all().stream()
                .filter(attempt -> nowMillis - attempt.suspendedMillis().orElse(nowMillis) > SUSPENSION_MILLIS)
                .toList()
                .forEach(attempts::requeue);
    }

    private static boolean overstays(Attempt attempt, Wait wait, int totalCores, long nowMillis) {
        long ageMillis = nowMillis - attempt.startedMillis;
        long blockingMillis = Math.min(wait.blockedMillis(), ageMillis);
        if (attempt.run.setbacks.wholeNodes() > 0) {
            return blockingMillis >= WHOLE_NODES_MILLIS;
        }
        int held = attempt.payer.cores;
        return blockingMillis >= (held > totalCores * 3 / 4 ? DOMINANT_MILLIS : OTHER_MILLIS)
                || (attempt.cores > totalCores / 3 && Math.min(wait.backlogMillis(), ageMillis) >= OTHER_MILLIS);
    }
}
