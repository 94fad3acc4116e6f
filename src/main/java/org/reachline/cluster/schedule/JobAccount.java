package org.reachline.cluster.schedule;

import java.util.function.BooleanSupplier;
import org.reachline.cluster.JobCost;

/**
 * What a job has cost, and for how long it has got no further. Nothing is decided by it.
 *
 * <p>The job's driver and the catalog keep copies of the cost, so most of that outlasts the loss of the leader or the driver.
 */
final class JobAccount {
    /** A repair or the reading of a model may take a good part of this. */
    private static final long STALLED_MILLIS = 60_000;

    /** What the job has mostly been doing since the last look. */
    enum Occupation {
        /** A node reads its model, or joins its answers. */
        DRIVING,
        WORKING,
        AWAITING_CORES,
        AWAITING_DRIVER
    }

    private JobCost cost;
    private long inheritedMillis;
    private long idleMillis;

    /** Whether a fault has struck since it last advanced. It may then wait for more than its turn. */
    private boolean setBack;

    /** Goes on from what is known of the job's cost. */
    JobAccount(JobCost earlier) {
        cost = earlier;
    }

    JobCost cost() {
        return cost;
    }

    void charge(long millis) {
        cost = cost.plus(millis, 0);
    }

    /** Notes the time that an attempt had had under an earlier leader, of which the driver may have been told none or all. */
    void inherit(long millis) {
        inheritedMillis += millis;
        charge(Math.max(0, inheritedMillis - cost.cpuMillis()));
    }

    void spend(Occupation occupation, long millis, boolean clusterHasNodes, BooleanSupplier lacksOnlyCores) {
        cost = switch (occupation) {
            case AWAITING_CORES -> cost.afterWaiting(millis);
            case WORKING -> cost.afterWorking(millis);
            case DRIVING, AWAITING_DRIVER -> cost;
        };
        boolean awaitsItsTurn = (occupation == Occupation.AWAITING_CORES || occupation == Occupation.AWAITING_DRIVER)
                && clusterHasNodes
                && (!setBack || lacksOnlyCores.getAsBoolean());
        idleMillis += awaitsItsTurn ? 0 : millis;
    }

    /** Notes that a task which the job needs is running, and began this long ago. */
    void noteTask(String subject, long ageMillis) {
        cost = cost.withTask(subject, ageMillis);
    }

    void recall(JobCost earlier) {
        cost = cost.orMore(earlier);
    }

    void noteRestart(boolean forMemory) {
        cost = cost.afterRestart(forMemory);
        setBack = true;
    }

    void noteAdvance() {
        idleMillis = 0;
        setBack = false;
    }

    /** See {@link org.reachline.cluster.JobActivity#stalledSeconds}. */
    long stalledSeconds() {
        return idleMillis < STALLED_MILLIS ? 0 : idleMillis / 1_000;
    }
}
