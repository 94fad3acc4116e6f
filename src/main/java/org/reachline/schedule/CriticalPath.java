package org.reachline.schedule;

import java.util.List;

/**
 * The earliest time in which some tasks could all end if cores could be divided at will, and the tasks that have no
 * slack against it.
 */
record CriticalPath(double horizonMillis) {
    /** A task is critical if one core would take this much of the horizon for it. */
    private static final double CRITICAL_FRACTION = 0.6;

    private static final double PRECISION = 1.02;

    /** Bisects between the time for perfect speed-up and the time that needs no task to have a second core. */
    static CriticalPath of(List<Grant> grants, int cores) {
        double work = 0;
        double longest = 0;
        for (Grant grant : grants) {
            work += grant.remainingMillis;
            longest = Math.max(longest, grant.remainingMillis);
        }
        double early = work / cores;
        double late = Math.max(early, longest);
        while (late > PRECISION * early) {
            double middle = Math.sqrt(early * late);
            if (grants.stream().mapToDouble(grant -> grant.coresToEndIn(middle)).sum() > cores) {
                early = middle;
            } else {
                late = middle;
            }
        }
        return new CriticalPath(late);
    }

    boolean includes(Grant grant) {
        return grant.remainingMillis >= CRITICAL_FRACTION * horizonMillis;
    }

    /** Returns how many more cores than it has been given a task needs to end by the horizon. */
    int missingCores(Grant grant) {
        return Math.max(0, (int) Math.round(grant.coresToEndIn(horizonMillis)) - grant.cores);
    }
}
