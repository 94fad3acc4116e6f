package org.reachline.cluster.schedule;

import com.google.common.base.Suppliers;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Gives free cores to the queue, in its order, and sizes each group.
 *
 * <p>A core explores fastest alone, so a group is only as large as it must be for its memory, and to end well before
 * the rest of the work does. While the first in the queue gathers its group, no later run takes a core.
 */
final class Dispatcher {
    private static final long BYTES_PER_STATE = 12;

    /** A run leaves a core for each other that waits, but may always have a quarter of the cluster. */
    private static final int CONTENDED_FRACTION = 4;

    /** Two cores that exchange states gain too little over one. */
    private static final int SMALLEST_GROUP = 3;

    /** Each time that the queue has stood still for this long, its first run makes do with half as many cores. */
    private static final long PATIENCE_MILLIS = 1_000;

    /** How long a run that needs most of the cluster gives way to other jobs. */
    private static final long GIVE_WAY_MILLIS = 600_000;

    /** What the usable nodes offer, in use or not. */
    private record Capacity(int nodes, int cores, long smallestBytes) {
        static Capacity of(List<Host> hosts) {
            return new Capacity(
                    hosts.size(),
                    hosts.stream().mapToInt(Host::cores).sum(),
                    hosts.stream().mapToLong(Host::memoryBytes).min().orElseThrow());
        }
    }

    private final Fleet fleet;
    private final Waiting waiting;
    private final Attempts attempts;
    private final Arrivals arrivals;
    private double outstandingStates;
    private OptionalLong blockedSinceMillis = OptionalLong.empty();
    private OptionalLong backlogSinceMillis = OptionalLong.empty();

    Dispatcher(Fleet fleet, Waiting waiting, Attempts attempts, Arrivals arrivals) {
        this.arrivals = arrivals;
        this.fleet = fleet;
        this.waiting = waiting;
        this.attempts = attempts;
    }

    /** Updates the total that each run's share of the cluster is worked out from. */
    void weigh(Collection<Run> runs) {
        outstandingStates = runs.stream()
                .mapToDouble(run -> Math.max(run.size(), Run.STATES_FOR_ONE_CORE))
                .sum();
    }

    Preemption.Wait queueWait(long nowMillis) {
        return new Preemption.Wait(nowMillis - backlogSinceMillis.orElse(nowMillis), blockedMillis(nowMillis));
    }

    /** Returns for how long runs have waited with none of them starting. */
    private long blockedMillis(long nowMillis) {
        return nowMillis - blockedSinceMillis.orElse(nowMillis);
    }

    void dispatch(List<Host> usable, long nowMillis) {
        FairQueue queue = waiting.queue();
        Supplier<Capacity> capacity = Suppliers.memoize(() -> Capacity.of(usable));
        while (!queue.isEmpty() && !usable.isEmpty()) {
            FairQueue.Claim claim = queue.first();
            Run run = claim.run();
            if (givesWay(claim, usable, nowMillis)) {
                waiting.pause(run, nowMillis + PATIENCE_MILLIS);
                continue;
            }
            List<Seat> seats =
                    run.spread() > 0 ? spread(run, usable, nowMillis) : place(run, usable, capacity.get(), nowMillis);
            if (seats.isEmpty()) {
                blockedSinceMillis = OptionalLong.of(blockedSinceMillis.orElse(nowMillis));
                backlogSinceMillis = OptionalLong.of(backlogSinceMillis.orElse(nowMillis));
                return;
            }
            blockedSinceMillis = OptionalLong.empty();
            // After repeated failures the order is meant to change, and after a lack of memory the largest node leads.
            boolean carriesOn = run.setbacks.turn() == 0 && run.setbacks.wholeNodes() == 0;
            attempts.start(claim, carriesOn ? Placement.inFormerPlaces(run, seats) : seats, false, usable);
        }
        blockedSinceMillis = OptionalLong.empty();
        backlogSinceMillis = OptionalLong.empty();
    }

    /** A run that has run out of memory may be unbounded. It gets more only if it is needed, and most of it last. */
    private boolean givesWay(FairQueue.Claim claim, List<Host> usable, long nowMillis) {
        Run run = claim.run();
        if (run.setbacks.wholeNodes() > 0 && !run.confirmed) {
            return true;
        }
        return run.setbacks.wholeNodes() > Math.ceilDiv(usable.size(), 2)
                && waiting.queue().hasJobOtherThan(claim.job())
                && nowMillis - run.queuedMillis < GIVE_WAY_MILLIS;
    }

    /** A large group saturates a small node, which would cost a catalog member its heartbeats. So those come last. */
    private List<Seat> spread(Run run, List<Host> usable, long nowMillis) {
        int plainNodes = fleet.offCatalog(fleet.withDisk()).size();
        int nodes = Math.min(
                run.spread(),
                run.setbacks.any() && plainNodes > 0 ? plainNodes : fleet.all().size());
        List<Host> candidates = nodes <= plainNodes ? fleet.offCatalog(usable) : fleet.responsive(nowMillis);
        return Placement.onExactly(Placement.preferredBy(run, candidates), nodes, run.setbacks.wholeNodes() > 0);
    }

    private List<Seat> place(Run run, List<Host> usable, Capacity capacity, long nowMillis) {
        List<Host> hosts = Placement.preferredBy(run, usable);
        int wholeNodes = run.setbacks.wholeNodes();
        int mostCores = run.composeOnly() ? 1 : Math.min(capacity.cores(), run.setbacks.mostCores(nowMillis));
        int leastNodes = Math.min(nodesForMemory(run, capacity), mostCores);
        int wanted = Math.clamp(wantedCores(run, capacity.cores(), nowMillis), leastNodes, mostCores);
        List<Seat> seats = wholeNodes > 0
                ? Placement.onWholeNodes(hosts, wanted, Math.min(wholeNodes, fleet.largestGroup()))
                : Placement.onFreeCores(hosts, wanted, leastNodes);
        int found = seats.stream().mapToInt(Seat::threads).sum();
        long halvings = blockedMillis(nowMillis) / PATIENCE_MILLIS + (run.attempted ? 1 : 0);
        return found >= wanted * Math.pow(0.5, (double) halvings) ? seats : List.of();
    }

    private int wantedCores(Run run, int totalCores, long nowMillis) {
        if (run.promisedCores > 0) {
            return run.promisedCores;
        }
        double share = 2.0 * totalCores * run.size() / Math.max(1, outstandingStates);
        double useful = (double) run.size() / Run.STATES_FOR_ONE_CORE;
        int leftByOthers = Math.max(totalCores / CONTENDED_FRACTION, totalCores - (waiting.size() - 1));
        int cores = (int) Math.min(useful, Math.min(share, leftByOthers));
        return cores < SMALLEST_GROUP || arrivals.rush(nowMillis) ? 1 : cores;
    }

    /** The size is only a guess, so it claims at most a quarter of the nodes; running out of memory claims the rest. */
    private static int nodesForMemory(Run run, Capacity capacity) {
        return Math.clamp(
                Math.ceilDiv(
                        Math.max(run.spec.expectedStates(), run.seenStates),
                        Math.max(1, capacity.smallestBytes() / BYTES_PER_STATE)),
                1,
                Math.ceilDiv(capacity.nodes(), CONTENDED_FRACTION));
    }
}
