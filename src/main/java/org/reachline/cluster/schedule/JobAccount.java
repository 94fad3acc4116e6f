package org.reachline.cluster.schedule;

import org.reachline.cluster.JobCost;

/**
 * What a job has cost, and for how long it has got no further. Nothing is decided by it.
 *
 * <p>The job's driver keeps a copy of the cost, so most of that outlasts the loss of either the leader or the driver.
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

    private final long startedMillis;
    private long cpuMillis;
    private long waitingMillis;
    private long workingMillis;
    private int restarts;
    private String longestTask;
    private long longestTaskMillis;
    private long inheritedMillis;
    private long idleMillis;

    /** Whether a fault has struck since it last advanced. It then waits for more than its turn. */
    private boolean setBack;

    /** Goes on from what is known of the job's cost. */
    JobAccount(JobCost earlier) {
        startedMillis = earlier.startedMillis();
        cpuMillis = earlier.cpuMillis();
        waitingMillis = earlier.waitingMillis();
        workingMillis = earlier.workingMillis();
        restarts = earlier.restarts();
        longestTask = earlier.longestTask();
        longestTaskMillis = earlier.longestTaskMillis();
    }

    JobCost cost() {
        return new JobCost(
                startedMillis, cpuMillis, 0, waitingMillis, workingMillis, restarts, longestTask, longestTaskMillis);
    }

    void charge(long millis) {
        cpuMillis += millis;
    }

    /** Notes the time that an attempt had had under an earlier leader, of which the driver may have been told none or all. */
    void inherit(long millis) {
        inheritedMillis += millis;
        cpuMillis = Math.max(cpuMillis, inheritedMillis);
    }

    void spend(Occupation occupation, long millis, boolean clusterHasNodes) {
        waitingMillis += occupation == Occupation.AWAITING_CORES ? millis : 0;
        workingMillis += occupation == Occupation.WORKING ? millis : 0;
        boolean awaitsItsTurn = (occupation == Occupation.AWAITING_CORES || occupation == Occupation.AWAITING_DRIVER)
                && !setBack
                && clusterHasNodes;
        idleMillis += awaitsItsTurn ? 0 : millis;
    }

    /** Notes that a task which the job needs is running, and began this long ago. It may have begun for another job. */
    void noteTask(String subject, long ageMillis) {
        long awaitedMillis = Math.min(ageMillis, waitingMillis + workingMillis);
        if (awaitedMillis > longestTaskMillis) {
            longestTask = subject;
            longestTaskMillis = awaitedMillis;
        }
    }

    void noteRestart() {
        restarts++;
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
