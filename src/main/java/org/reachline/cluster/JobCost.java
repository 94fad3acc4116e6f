package org.reachline.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What a job has taken since it was first given to a node. A task that jobs share is charged to the first of them that still waits for it.
 *
 * @param startedMillis a date, from the epoch
 * @param cpuMillis the processor time of its tasks, with all work that was lost or given up. Once it has ended, also that of reading its model and joining the answers.
 * @param savedCpuMillis what it had taken to compute all that the job has reused; 0 until it has ended
 * @param waitingMillis for how long it needed tasks of which none had a core
 * @param workingMillis for how long one of its tasks ran
 * @param restarts how often its driver, or an attempt at one of its tasks, has had to start again
 * @param memoryRestarts how many of those were for lack of memory. The others were after faults.
 * @param longestTask the subject of the task that it has awaited longest once that had begun, or empty
 */
public record JobCost(
        long startedMillis,
        long cpuMillis,
        long savedCpuMillis,
        long waitingMillis,
        long workingMillis,
        int restarts,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int memoryRestarts,
        String longestTask,
        long longestTaskMillis) {
    public static JobCost startedAt(long startedMillis) {
        return new JobCost(startedMillis, 0, 0, 0, 0, 0, 0, "", 0);
    }

    public JobCost plus(long moreCpuMillis, long savedMillis) {
        return plus(moreCpuMillis, savedMillis, 0, 0, 0, 0);
    }

    public JobCost afterWaiting(long millis) {
        return plus(0, 0, millis, 0, 0, 0);
    }

    public JobCost afterWorking(long millis) {
        return plus(0, 0, 0, millis, 0, 0);
    }

    public JobCost afterRestart(boolean forMemory) {
        return plus(0, 0, 0, 0, 1, forMemory ? 1 : 0);
    }

    /** Joins two copies of one job's cost, each of which may be behind in some figures. */
    public JobCost orMore(JobCost other) {
        JobCost longer = other.longestTaskMillis > longestTaskMillis ? other : this;
        return new JobCost(
                Math.min(startedMillis, other.startedMillis),
                Math.max(cpuMillis, other.cpuMillis),
                Math.max(savedCpuMillis, other.savedCpuMillis),
                Math.max(waitingMillis, other.waitingMillis),
                Math.max(workingMillis, other.workingMillis),
                Math.max(restarts, other.restarts),
                Math.max(memoryRestarts, other.memoryRestarts),
                longer.longestTask,
                longer.longestTaskMillis);
    }

    /** Takes a task that began this long ago for the longest, if it is. It may have begun for another job, before this one awaited it. */
    public JobCost withTask(String subject, long ageMillis) {
        long awaitedMillis = Math.min(ageMillis, waitingMillis + workingMillis);
        return awaitedMillis <= longestTaskMillis
                ? this
                : new JobCost(
                        startedMillis,
                        cpuMillis,
                        savedCpuMillis,
                        waitingMillis,
                        workingMillis,
                        restarts,
                        memoryRestarts,
                        subject,
                        awaitedMillis);
    }

    private JobCost plus(long cpu, long saved, long waiting, long working, int moreRestarts, int forMemory) {
        return new JobCost(
                startedMillis,
                cpuMillis + cpu,
                savedCpuMillis + saved,
                waitingMillis + waiting,
                workingMillis + working,
                restarts + moreRestarts,
                memoryRestarts + forMemory,
                longestTask,
                longestTaskMillis);
    }
}
