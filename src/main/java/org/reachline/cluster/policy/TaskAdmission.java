package org.reachline.cluster.policy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Chooses the tasks that run, and gives each the fewest cores that it can run on.
 *
 * <p>Running tasks carry on, and those that a fault has stopped resume. The critical ones start next, longest
 * first: those that cannot end on one core by the time that all others could. The other needed tasks follow in
 * {@link FairOrder}, with {@link Preemption} for those that have waited too long. Speculative ones take what is left.
 */
final class TaskAdmission {
    /** A task is critical if one core would take this much of the time in which all tasks could end. */
    private static final double CRITICAL_FRACTION = 0.6;

    /** A task with no more than this left may share a core, since it will be gone before a core could be freed. */
    private static final long SHORT_MILLIS = 1_000;

    /** Short tasks may share this part of the cores, and a speculative one, which may be unbounded, hold it. */
    private static final int SPARE_DIVISOR = 8;

    /** An owner without a core shares one after this wait. */
    private static final long SHUT_OUT_MILLIS = 10_000;

    private final Capacity capacity;
    private final List<Grant> needed;
    private final Optional<Grant> starved;

    /** Of each owner's waiting tasks that any one core would do for. */
    private final Map<String, Integer> leastStaleness = new HashMap<>();

    private int freeCores;

    private TaskAdmission(List<Grant> grants, Capacity capacity) {
        needed = grants.stream().filter(grant -> grant.demand.needed()).toList();
        this.capacity = capacity;
        needed.stream()
                .filter(grant -> !grant.demand.running() && grant.leastCores == 1)
                .forEach(grant -> leastStaleness.merge(grant.demand.owner(), grant.demand.staleness(), Math::min));
        starved =
                Preemption.longestStarved(needed.stream().filter(this::isInTurn).toList());
        freeCores = capacity.cores();
    }

    static void admit(List<Grant> grants, Capacity capacity) {
        TaskAdmission admission = new TaskAdmission(grants, capacity);
        admission.needed.forEach(grant -> admission.give(grant, Math.min(grant.leastCores, grant.demand.heldCores())));
        admission.needed.forEach(admission::resume);
        admission.growForMemory(false);
        admission.startWaiting();
        admission.growForMemory(true);
        admission.speculate(
                grants.stream().filter(grant -> !grant.demand.needed()).toList());
    }

    /** Starts the groups that have left room for others to grow, if that room would now stay idle. */
    static void startOnIdleCores(List<Grant> grants, Capacity capacity) {
        int idleCores = capacity.cores() - Grant.coresOf(grants);
        if (idleCores <= 0) {
            return;
        }
        TaskAdmission admission = new TaskAdmission(grants, capacity);
        admission.freeCores = idleCores;
        for (Grant grant : FairOrder.ofWaiting(admission.needed)) {
            if (admission.starved.isEmpty() && !grant.demand.running() && grant.leastCores <= admission.freeCores) {
                admission.give(grant, grant.leastCores);
            }
        }
    }

    private boolean isInTurn(Grant grant) {
        return grant.demand.staleness() <= leastStaleness.getOrDefault(grant.demand.owner(), Integer.MAX_VALUE);
    }

    /** A task whose attempt has failed takes its place again, also if the lost node leaves it a little short. */
    private void resume(Grant grant) {
        int cores = Math.min(grant.leastCores, grant.demand.lostCores());
        if (cores > 0 && freeCores * Grant.MEMORY_MARGIN >= cores) {
            give(grant, Math.min(cores, freeCores));
        }
    }

    /**
     * Those that hold most go first, and suspend smaller groups if they must, since a task that ends frees all its memory.
     * One that needs most of the memory gets only what the waiting tasks leave.
     */
    private void growForMemory(boolean bulky) {
        Deque<Grant> groups = needed.stream()
                .filter(grant -> grant.cores > 0 && grant.leastCores > 1)
                .sorted(Comparator.comparingLong(
                        grant -> -grant.demand.progress().memoryBytes()))
                .collect(Collectors.toCollection(ArrayDeque::new));
        for (Grant grant; (grant = groups.poll()) != null; ) {
            int missing = grant.bulky == bulky ? grant.leastCores - grant.cores : 0;
            while (!bulky && missing > Math.max(0, freeCores) && !groups.isEmpty()) {
                Grant smallest = groups.removeLast();
                give(smallest, smallest.searching() ? -smallest.cores : 0);
            }
            give(grant, Math.max(0, Math.min(missing, freeCores)));
        }
    }

    /** A group lets a starved one go first, and leaves the running ones room to grow by half, or it would soon be suspended. */
    private boolean mayStart(Grant waiter) {
        if (waiter.demand.running()) {
            return false;
        }
        if (waiter.leastCores == 1 || waiter.demand.lostCores() > 0) {
            return true;
        }
        int groupCores = needed.stream()
                .filter(grant -> grant.leastCores > 1)
                .mapToInt(grant -> grant.cores)
                .sum();
        return starved.isEmpty() && waiter.leastCores + groupCores / 2 <= freeCores;
    }

    /**
     * While a starved task cannot yet be given its cores, those that come free are kept for it. Short tasks would take
     * each before the next is free, so they too wait, unless the starved one is held up by a long composition.
     */
    private void startWaiting() {
        List<Grant> yielding =
                needed.stream().filter(Preemption::yieldsToStarved).toList();
        boolean imminent = starved.filter(waiter -> waiter.leastCores
                        <= freeCores
                                + Grant.coresOf(yielding.stream()
                                        .filter(grant -> Preemption.leavesSoon(grant, waiter))
                                        .toList()))
                .isPresent();
        boolean gathering = starved.filter(waiter -> waiter.leastCores <= freeCores + Grant.coresOf(yielding))
                .map(waiter -> !startInPlaceOf(waiter, yielding, Preemption.mayYieldTo(waiter, needed)))
                .orElse(false);
        int keptCores = gathering ? Math.max(0, freeCores) : 0;
        List<Grant> critical = critical();
        if (!gathering) {
            startCritical(critical);
        }
        int sharedCores = imminent ? 0 : Math.ceilDiv(capacity.cores(), SPARE_DIVISOR);
        int idleCores = idleCoresLeft();
        List<Grant> leftOut = new ArrayList<>();
        for (Grant grant : FairOrder.ofWaiting(needed)) {
            int room = freeCores - keptCores + (isShort(grant) ? sharedCores : 0);
            boolean takesIdleCore = idleCores > 0 && grant.leastCores == 1 && !gathering;
            if ((grant.leastCores <= room || takesIdleCore) && mayStart(grant)) {
                give(grant, grant.leastCores);
                idleCores -= grant.leastCores;
            } else if (grant.leastCores > room && !grant.bulky && !grant.demand.running()) {
                leftOut.add(grant);
            }
        }
        if (!imminent) {
            replaceStaleTasks(leftOut);
            leftOut.stream()
                    .filter(waiter -> waiter.cores == 0)
                    .findFirst()
                    .ifPresent(waiter -> preemptFor(waiter, critical));
        }
    }

    /** Within each owner's cores, the stalest tasks give way to those that have had less. No owner's share changes by it. */
    private void replaceStaleTasks(List<Grant> waiters) {
        List<Grant> stalestFirst = needed.stream()
                .filter(grant -> grant.cores > 0 && grant.demand.staleness() > 0 && grant.hasHadItsTurn())
                .sorted(Comparator.<Grant>comparingInt(grant -> -grant.demand.staleness())
                        .thenComparingDouble(Grant::millisAtStake))
                .toList();
        for (Grant waiter : waiters) {
            for (Grant stale : stalestFirst) {
                if (waiter.cores == 0 && waiter.leastCores == 1 && stale.cores > 0 && stale.isStalerThan(waiter)) {
                    give(stale, -stale.cores);
                    give(waiter, 1);
                }
            }
        }
    }

    /** Returns the critical tasks, longest first. */
    private List<Grant> critical() {
        double work =
                needed.stream().mapToDouble(grant -> grant.remainingMillis).sum();
        double longest = needed.stream()
                .mapToDouble(grant -> grant.millisOn(grant.usefulCores))
                .max()
                .orElse(0);
        double horizonMillis = Math.max(work / capacity.cores(), longest);
        return needed.stream()
                .filter(grant -> grant.remainingMillis >= CRITICAL_FRACTION * horizonMillis && isInTurn(grant))
                .sorted(Comparator.comparingDouble(grant -> -grant.remainingMillis))
                .toList();
    }

    private int idleCoresLeft() {
        return capacity.idleCores()
                - needed.stream()
                        .mapToInt(grant -> Math.max(0, grant.cores - grant.demand.heldCores()))
                        .sum();
    }

    /** Short tasks can keep the cores overbooked for long. A core that falls idle meanwhile goes to one that has had no turn yet. */
    private void startCritical(List<Grant> critical) {
        int allowed = capacity.coresForLongTasks() - Grant.coresOf(critical);
        int idleCores = idleCoresLeft();
        for (Grant grant : critical) {
            int room = grant.demand.outlook().doneMillis() == 0 ? Math.max(freeCores, idleCores) : freeCores;
            if (grant.cores == 0 && !grant.bulky && grant.leastCores <= Math.min(allowed, room) && mayStart(grant)) {
                give(grant, grant.leastCores);
                allowed -= grant.cores;
                idleCores -= grant.cores;
            }
        }
    }

    /**
     * Spares the tasks that are critical by their forecasts, while those hold no more than long tasks may: they would only take the next free core. If no search
     * can be suspended, a short task starts all the same, until there are two tasks for each core. Failing that, other work yields. An owner who has no core
     * does not wait for the end of a turn, which may be long, but shares one.
     */
    private void preemptFor(Grant waiter, List<Grant> critical) {
        List<Grant> inTheWay = Preemption.inTheWay(waiter, needed, capacity);
        Set<Grant> spared = Grant.coresOf(critical) > capacity.coresForLongTasks() ? Set.of() : Set.copyOf(critical);
        List<Grant> yielding = inTheWay.stream()
                .filter(grant -> grant.bulky || grant.demand.outlook().expectedMillis() == 0 || !spared.contains(grant))
                .toList();
        if (inTheWay.isEmpty() || startInPlaceOf(waiter, yielding, Grant::suspendable)) {
            return;
        }
        boolean mayShare = freeCores >= -capacity.cores();
        if (mayShare && isShort(waiter)) {
            give(waiter, 1);
        } else if (!startInPlaceOf(waiter, yielding, Preemption.mayYieldTo(waiter, needed))
                && mayShare
                && isShutOut(waiter)) {
            give(waiter, 1);
        }
    }

    private boolean isShutOut(Grant waiter) {
        return waiter.leastCores == 1
                && waiter.demand.stateMillis() > SHUT_OUT_MILLIS
                && needed.stream()
                        .noneMatch(grant -> grant.searching() || (grant.cores > 0 && grant.hasOwnerOf(waiter)));
    }

    /** Suspends as many of some tasks as a waiter needs, and starts it. Does nothing if that would not be enough. */
    private boolean startInPlaceOf(Grant waiter, List<Grant> candidates, Predicate<Grant> mayYield) {
        Optional<List<Grant>> victims = Preemption.victims(
                waiter.leastCores - Math.max(0, freeCores),
                candidates.stream().filter(mayYield).toList());
        victims.ifPresent(suspended -> {
            suspended.forEach(victim -> give(victim, -victim.cores));
            give(waiter, waiter.leastCores);
        });
        return victims.isPresent();
    }

    private void speculate(List<Grant> speculative) {
        for (Grant grant : speculative) {
            boolean mayYield = grant.demand.staleness() > 0 ? grant.hasHadItsTurn() : grant.suspendable();
            if (grant.demand.running() && (!mayYield || (maySpeculate(grant) && grant.leastCores <= freeCores))) {
                give(grant, Math.min(grant.leastCores, Math.max(grant.demand.heldCores(), freeCores)));
            }
        }
        for (Grant grant : speculative) {
            if (!grant.demand.running() && maySpeculate(grant) && grant.leastCores <= freeCores) {
                give(grant, grant.leastCores);
            }
        }
    }

    private boolean maySpeculate(Grant grant) {
        long mostBytes = capacity.bytesPerCore() / SPARE_DIVISOR * capacity.cores();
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
