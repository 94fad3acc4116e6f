package org.reachline.cluster.policy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** When running tasks are suspended for a waiting one, and which. None is before it has had its turn. */
final class Preemption {
    private static final long PATIENCE_MILLIS = 1_500;
    private static final int FAR_LONGER = 8;

    /** A task that needs several cores lets others pass for this many of its own turns. Then they must make room. */
    private static final int TURNS_TO_GIVE_WAY = 5;

    private Preemption() {}

    /** Returns the waiter that has given way for longest, if that is for too long. */
    static Optional<Grant> longestStarved(List<Grant> grants) {
        return grants.stream()
                .filter(grant -> !grant.demand.running() && grant.leastCores > 1)
                .filter(Preemption::hasLasted)
                .max(Comparator.comparingLong(grant -> grant.demand.stateMillis()));
    }

    /** A group first runs for as long as it would give way, so that groups that take turns mostly work. */
    static boolean yieldsToStarved(Grant grant) {
        return grant.leastCores == 1 || hasLasted(grant);
    }

    /**
     * Whether a running task is worth waiting for. One that cannot be suspended may never end, but the longer a task has
     * starved, the longer it waits for those. So no stream of them keeps it out for ever.
     */
    static boolean leavesSoon(Grant grant, Grant starved) {
        return grant.searching() || 2 * grant.demand.stateMillis() < starved.demand.stateMillis();
    }

    /** One whose turns are far longer than usual leaves the others at least as much time as it takes. */
    private static boolean hasLasted(Grant grant) {
        return grant.demand.stateMillis()
                > Math.max(
                        TURNS_TO_GIVE_WAY * grant.turnMillis,
                        grant.demand.turn().millis(grant.turnMillis));
    }

    /**
     * Returns the tasks that must yield to a waiter now. One that holds most of the memory must. So must those that are
     * far longer, or whose owner has far more cores, if they hold more than {@link Capacity#coresForLongTasks}. An owner who has fewer cores than the waiter's keeps them.
     */
    static List<Grant> inTheWay(Grant waiter, List<Grant> grants, Capacity capacity) {
        if (waiter.demand.stateMillis() < PATIENCE_MILLIS) {
            return List.of();
        }
        Multiset<String> cores = coresByOwner(grants);
        int fairCores = 2 * (cores.count(waiter.demand.owner()) + waiter.leastCores);
        List<Grant> favoured = grants.stream()
                .filter(grant -> grant.bulky
                        || grant.remainingMillis > FAR_LONGER * Math.max(waiter.remainingMillis, PATIENCE_MILLIS)
                        || (cores.count(grant.demand.owner()) > fairCores
                                && FAR_LONGER * grant.remainingMillis > waiter.remainingMillis))
                .toList();
        boolean tooMany = Grant.coresOf(favoured) > capacity.coresForLongTasks();
        return favoured.stream()
                .filter(grant -> grant.cores > 0 && (tooMany || grant.bulky))
                .filter(grant -> grant.bulky || cores.count(grant.demand.owner()) >= cores.count(waiter.demand.owner()))
                .toList();
    }

    /** Whether a task may be stopped for a waiter. Work other than a search yields only to work that is less stale, or to an owner who would still have no more cores than its own. */
    static Predicate<Grant> mayYieldTo(Grant waiter, List<Grant> grants) {
        Multiset<String> cores = coresByOwner(grants);
        int wantedCores = cores.count(waiter.demand.owner()) + waiter.leastCores;
        return grant -> grant.suspendable()
                || (grant.hasHadItsTurn()
                        && (grant.demand.staleness() > waiter.demand.staleness()
                                || cores.count(grant.demand.owner()) > wantedCores));
    }

    private static Multiset<String> coresByOwner(List<Grant> grants) {
        Multiset<String> cores = HashMultiset.create();
        grants.forEach(grant -> cores.add(grant.demand.owner(), grant.cores));
        return cores;
    }

    /**
     * Picks tasks that free so many cores, if there are enough: those that lose least by it, then those that hold most, and of those the ones with least
     * left, which are off the critical path.
     */
    static Optional<List<Grant>> victims(int cores, List<Grant> candidates) {
        Iterator<Grant> next = candidates.stream()
                .filter(grant -> grant.cores > 0)
                .sorted(Comparator.comparingDouble(Grant::millisAtStake)
                        .thenComparingInt(grant -> -grant.cores)
                        .thenComparingDouble(grant -> grant.remainingMillis))
                .iterator();
        List<Grant> victims = new ArrayList<>();
        int missing = cores;
        while (missing > 0 && next.hasNext()) {
            victims.add(next.next());
            missing -= victims.getLast().cores;
        }
        return missing > 0 ? Optional.empty() : Optional.of(victims);
    }
}
