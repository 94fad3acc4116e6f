package org.reachline.schedule;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * When a running task is suspended for a waiting one. A task stands in a waiter's way if it is far longer, or if its
 * owner has far more cores. Such tasks may hold only {@link Capacity#coresForLongTasks} between them.
 */
final class Preemption {
    private static final long PATIENCE_MILLIS = 1_500;
    private static final int FAR_LONGER = 8;

    private Preemption() {}

    static boolean isDue(Grant waiter, List<Grant> grants, Capacity capacity) {
        return waiter.demand.stateMillis() >= PATIENCE_MILLIS
                && Grant.coresOf(inTheWay(waiter, grants)) > capacity.coresForLongTasks();
    }

    /** Returns the task that holds most cores, and of those the one with least left, which is off the critical path. */
    static Optional<Grant> victim(Grant waiter, List<Grant> grants) {
        return inTheWay(waiter, grants).stream()
                .filter(Grant::suspendable)
                .max(Comparator.<Grant>comparingInt(grant -> grant.cores)
                        .thenComparingDouble(grant -> -grant.remainingMillis));
    }

    private static List<Grant> inTheWay(Grant waiter, List<Grant> grants) {
        Multiset<String> cores = HashMultiset.create();
        grants.forEach(grant -> cores.add(grant.demand.owner(), grant.cores));
        int fairCores = 2 * (cores.count(waiter.demand.owner()) + 1);
        return grants.stream()
                .filter(grant -> grant.cores > 0)
                .filter(grant -> grant.remainingMillis > FAR_LONGER * Math.max(waiter.remainingMillis, PATIENCE_MILLIS)
                        || (cores.count(grant.demand.owner()) > fairCores
                                && FAR_LONGER * grant.remainingMillis > waiter.remainingMillis))
                .toList();
    }
}
