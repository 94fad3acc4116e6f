package org.reachline.schedule;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the tasks that run, and gives each the fewest cores that it can run on.
 *
 * <p>Running tasks carry on. The {@link CriticalPath} starts next, longest first, and has cores set aside to widen into.
 * The other needed tasks follow in {@link FairOrder}, and speculative ones take what is left.
 */
final class Admission {
    /** A task with no more than this left may share a core, since it will be gone before a core could be freed. */
    private static final long SHORT_MILLIS = 1_000;

    private static final int CORES_PER_SHARED_CORE = 8;

    /** While others wait, the critical path widens into this part of the cores at most. */
    private static final int SET_ASIDE_DIVISOR = 3;

    /** A task that needs many cores for its memory lets others pass for this long. */
    private static final long GIVE_WAY_MILLIS = 600_000;

    /** A speculative task may be unbounded, so it runs only while it holds less than this part of all memory. */
    private static final int SPECULATIVE_MEMORY_DIVISOR = 8;

    private final Capacity capacity;
    private final List<Grant> needed;
    private int freeCores;

    private Admission(List<Grant> needed, Capacity capacity) {
        this.needed = needed;
        this.capacity = capacity;
        freeCores = capacity.cores();
    }

    static void admit(List<Grant> grants, Capacity capacity) {
        Admission admission = new Admission(
                grants.stream().filter(grant -> grant.demand.needed()).toList(), capacity);
        admission.keepRunning();
        int setAside = admission.startCriticalPath();
        admission.startInFairOrder(setAside);
        admission.growForMemory(capacity.cores());
        admission.speculate(
                grants.stream().filter(grant -> !grant.demand.needed()).toList(), setAside);
    }

    private void keepRunning() {
        needed.forEach(grant -> give(grant, Math.min(grant.leastCores, grant.demand.heldCores())));
        growForMemory(capacity.coresForLongTasks());
    }

    private void growForMemory(int mostCores) {
        for (Grant grant : needed) {
            if (grant.cores > 0) {
                give(grant, Math.max(0, Math.min(Math.min(grant.leastCores, mostCores) - grant.cores, freeCores)));
            }
        }
    }

    /** Returns the cores to set aside for it. */
    private int startCriticalPath() {
        CriticalPath path = CriticalPath.of(needed, capacity.cores());
        List<Grant> critical = needed.stream()
                .filter(path::includes)
                .sorted(Comparator.comparingDouble(grant -> -grant.remainingMillis))
                .toList();
        int allowed = capacity.coresForLongTasks() - Grant.coresOf(critical);
        int missing = 0;
        for (Grant grant : critical) {
            if (grant.cores == 0 && grant.leastCores <= Math.min(allowed, freeCores)) {
                give(grant, grant.leastCores);
                allowed -= grant.cores;
            }
            missing += grant.cores > 0 ? path.missingCores(grant) : 0;
        }
        return Math.max(0, Math.min(missing, Math.min(allowed, capacity.cores() / SET_ASIDE_DIVISOR)));
    }

    private void startInFairOrder(int setAside) {
        int sharedCores = Math.ceilDiv(capacity.cores(), CORES_PER_SHARED_CORE);
        boolean gathering = false;
        Optional<Grant> firstLeftOut = Optional.empty();
        for (Grant grant : FairOrder.ofWaiting(needed)) {
            boolean fits = !gathering && grant.leastCores <= freeCores - setAside;
            if (fits || (isShort(grant) && freeCores - setAside > -sharedCores)) {
                give(grant, grant.leastCores);
            } else if (grant.leastCores == 1) {
                firstLeftOut = firstLeftOut.isPresent() ? firstLeftOut : Optional.of(grant);
            } else {
                gathering |= grant.demand.stateMillis() > GIVE_WAY_MILLIS;
            }
        }
        firstLeftOut.filter(grant -> Preemption.isDue(grant, needed, capacity)).ifPresent(this::makeRoom);
    }

    /** If none can be suspended, a short task starts all the same, until there are two tasks for each core. */
    private void makeRoom(Grant waiter) {
        Optional<Grant> victim = Preemption.victim(waiter, needed);
        victim.ifPresent(grant -> give(grant, -grant.cores));
        if (victim.isPresent() || (isShort(waiter) && freeCores >= -capacity.cores())) {
            give(waiter, 1);
        }
    }

    private void speculate(List<Grant> speculative, int setAside) {
        for (Grant grant : speculative) {
            if (grant.demand.running()
                    && (!grant.suspendable() || (maySpeculate(grant) && grant.leastCores <= freeCores))) {
                give(grant, Math.min(grant.leastCores, Math.max(grant.demand.heldCores(), freeCores)));
            }
        }
        for (Grant grant : speculative) {
            if (!grant.demand.running() && maySpeculate(grant) && grant.leastCores <= freeCores - setAside) {
                give(grant, grant.leastCores);
            }
        }
    }

    private boolean maySpeculate(Grant grant) {
        long mostBytes = capacity.bytesPerCore() / SPECULATIVE_MEMORY_DIVISOR * capacity.cores();
        return grant.demand.progress().memoryBytes() <= mostBytes && grant.demand.leastCores() <= 1;
    }

    private static boolean isShort(Grant grant) {
        return grant.remainingMillis <= SHORT_MILLIS && grant.leastCores == 1;
    }

    private void give(Grant grant, int cores) {
        grant.cores += cores;
        freeCores -= cores;
    }
}
