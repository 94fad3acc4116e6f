package org.reachline.cluster.schedule;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.cluster.policy.Allocator;
import org.reachline.cluster.policy.Capacity;
import org.reachline.cluster.policy.Demand;
import org.reachline.cluster.policy.Entitlement;
import org.reachline.cluster.policy.IdleCores;

/** Asks the {@link Allocator} how many cores each run is to have, and starts, resizes and suspends attempts to match. The runs that are not due share what is left. */
final class CoreSharing {
    /** A change of group stops a search for 0.2 to 0.5 s. */
    private static final long MOVE_MILLIS = 400;

    /** Within one process, no states cross a link. */
    private static final long LOCAL_MOVE_MILLIS = 100;

    private record Change(Run run, Demand demand, int cores) {
        /** Cores are given up before any are taken, and large groups choose their nodes before small ones. */
        static final Comparator<Change> ORDER = Comparator.<Change, Boolean>comparing(
                        change -> change.cores > change.demand.heldCores())
                .thenComparingInt(change -> -change.cores)
                .thenComparingLong(change -> -change.demand.outlook().expectedMillis());
    }

    /** Some runs with their demands, and what one allocation gives them. Most of a backlog only waits on, and has no change. */
    private static final class Bids {
        private final List<Run> runs = new ArrayList<>();
        final List<Demand> demands = new ArrayList<>();
        final List<Change> changes = new ArrayList<>();

        /** The parked runs that are to wait on, with one core each. */
        private final List<Change> parked = new ArrayList<>();

        int heldCores;
        int awardedCores;
        boolean neededRunWaits;

        void add(Run run, Demand demand) {
            runs.add(run);
            demands.add(demand);
            heldCores += demand.heldCores();
        }

        void award(int[] allocation) {
            for (int index = 0; index < allocation.length; index++) {
                Run run = runs.get(index);
                Demand demand = demands.get(index);
                int cores = Math.max(allocation[index], run.inheritsTurn ? 1 : 0);
                awardedCores += cores;
                neededRunWaits |= cores == 0 && demand.needed();
                if (cores != demand.heldCores()) {
                    changes.add(new Change(run, demand, cores));
                } else if (cores == 0
                        && run.parkedOn != null
                        && run.spread() == 0
                        && !run.retries.any()
                        && !run.hasLackedMemory()) {
                    parked.add(new Change(run, demand, 1));
                }
            }
        }

        /** A parked run loses its work if it goes on elsewhere. So a free core goes to one that is parked at that core, and is hardly staler, if there is one. */
        Change atHome(Change change) {
            if (change.run.attempt != null || change.run.parkedOn == null || isAtFreeCore(change)) {
                return change;
            }
            Optional<Change> like = parked.stream()
                    .filter(other -> other.demand.owner().equals(change.demand.owner())
                            && other.demand.needed() == change.demand.needed()
                            && other.demand.staleness() <= change.demand.staleness() + 1
                            && isAtFreeCore(other))
                    .findFirst();
            like.ifPresent(parked::remove);
            return like.orElse(change);
        }

        private static boolean isAtFreeCore(Change change) {
            return requireNonNull(change.run.parkedOn).freeCores() > 0;
        }
    }

    private final Fleet fleet;
    private final Runs runs;
    private final Attempts attempts;
    private final SolitaryRuns solitary;
    private int idleCores;

    CoreSharing(Fleet fleet, Runs runs, Attempts attempts) {
        this.fleet = fleet;
        this.runs = runs;
        this.attempts = attempts;
        solitary = new SolitaryRuns(runs, attempts);
    }

    /** Shares out the nodes that no attempt has closed. */
    void share(List<WorkerHost> usable, long nowMillis) {
        Set<WorkerHost> closed = attempts.all().stream()
                .filter(attempt -> attempt.closesItsNodes(nowMillis))
                .flatMap(attempt -> attempt.hosts().stream())
                .collect(Collectors.toSet());
        List<WorkerHost> open = closed.isEmpty()
                ? usable
                : usable.stream().filter(host -> !closed.contains(host)).toList();
        shareOpen(open, nowMillis);
    }

    /** A run that pauses after a failure is given its cores, which stay free until it starts. */
    private void shareOpen(List<WorkerHost> usable, long nowMillis) {
        if (usable.isEmpty() || runs.tasks().isEmpty()) {
            return;
        }
        SpreadPlacement spreads = new SpreadPlacement(fleet, usable, nowMillis);
        attempts.all().stream().filter(attempt -> spreads.mayWiden(attempt)).forEach(attempts::suspend);
        Bids due = bidsOf(
                fleet.local ? solitary.contenders(usable.getFirst(), nowMillis) : runs.due(),
                spreads,
                usable,
                nowMillis);
        Bids spare = bidsOf(takersOfIdleCores(usable, nowMillis), spreads, usable, nowMillis);
        Capacity capacity = capacity(usable, due.heldCores + spare.heldCores);
        due.award(Allocator.allocate(due.demands, capacity));
        // Cores, or a local check's memory, may be kept free for a run that waits.
        boolean anyWaits =
                due.neededRunWaits || (fleet.local && runs.due().stream().anyMatch(Run::hasLackedMemory));
        idleCores = anyWaits ? 0 : Math.max(0, capacity.cores() - due.awardedCores);
        spare.award(IdleCores.share(spare.demands, idleCores, capacity));
        Supplier<Vacancies> vacancies = Suppliers.memoize(() -> new Vacancies(usable));
        Stream.concat(due.changes.stream(), spare.changes.stream())
                .filter(change -> !change.run().retries.pausing(nowMillis))
                .sorted(Change.ORDER)
                .forEach(change -> apply(
                        change.run().isDue() ? due.atHome(change) : change, usable, vacancies, capacity, nowMillis));
    }

    /** Returns how many cores the runs that are due have left, whether or not others use them. */
    int idleCores() {
        return idleCores;
    }

    /** Returns those with the best chances first. None starts while every node is short of memory. */
    private List<Run> takersOfIdleCores(List<WorkerHost> usable, long nowMillis) {
        return runs
                .those(
                        runs.awake(),
                        run -> run.takesIdleCores(nowMillis)
                                && (run.attempt == null
                                        ? usable.stream().anyMatch(run::maySpeculateOn)
                                        : run.holdsCores()))
                .stream()
                .sorted(Comparator.<Run, Boolean>comparing(run -> run.entitlement != Entitlement.IDLE_CORES)
                        .thenComparingInt(run -> run.lane))
                .toList();
    }

    private Bids bidsOf(List<Run> wanting, SpreadPlacement spreads, List<WorkerHost> usable, long nowMillis) {
        Bids bids = new Bids();
        wanting.forEach(run -> demandOf(run, spreads, usable, nowMillis).ifPresent(demand -> bids.add(run, demand)));
        return bids;
    }

    private Optional<Demand> demandOf(Run run, SpreadPlacement spreads, List<WorkerHost> usable, long nowMillis) {
        Attempt attempt = run.attempt;
        boolean wantsCores = attempt == null
                ? !run.allowedAmong(usable, fleet, nowMillis).isEmpty()
                        && (run.retries.pausing(nowMillis)
                                || run.retries.mayRetry(usable.size(), run.awaitsNodes(fleet, nowMillis), nowMillis))
                : !attempt.suspended() && !attempt.closesItsNodes(nowMillis);
        if (!wantsCores) {
            return Optional.empty();
        } else if (fleet.local
                && attempt == null
                && run.task.confirmed
                && !run.composes()
                && run.isDue()
                && runs.tasks().size() == 1
                && attempts.all().isEmpty()
                && run.task.payer().owner.jobs == 1) {
            // Nobody else wants the cores, and starting on all of them saves a move.
            return Optional.of(run.demandForExactly(WorkerHost.coresOf(usable), nowMillis));
        } else if (run.spread() == 0) {
            return Optional.of(run.demand(mostCores(run, usable, nowMillis), nowMillis));
        }
        int cores = spreads.coresToAskFor(run);
        return cores == 0 ? Optional.empty() : Optional.of(run.demandForExactly(cores, nowMillis));
    }

    private int mostCores(Run run, List<WorkerHost> usable, long nowMillis) {
        List<WorkerHost> allowed = run.allowedAmong(usable, fleet, nowMillis);
        if (run.task.spec.decides()) {
            return run.attempt != null
                    ? run.attempt.coordinator().cores()
                    : allowed.stream().mapToInt(WorkerHost::cores).max().orElse(1);
        }
        return allowed.size() == usable.size() && !fleet.local
                ? Integer.MAX_VALUE
                : Math.max(1, WorkerHost.coresOf(allowed));
    }

    /** Counts what the demands hold and what usable nodes have beyond their load, so that a quiet node moves no group. */
    private Capacity capacity(List<WorkerHost> usable, int heldCores) {
        int cores = heldCores;
        long bytesPerCore = Long.MAX_VALUE;
        for (WorkerHost host : usable) {
            cores += host.coresToShare() - host.heldCores;
            bytesPerCore = Math.min(bytesPerCore, host.memoryBytes() / host.cores());
        }
        int freeCores = usable.stream().mapToInt(WorkerHost::freeCores).sum();
        return new Capacity(
                Math.max(1, cores),
                Math.max(1, bytesPerCore),
                fleet.local ? LOCAL_MOVE_MILLIS : MOVE_MILLIS,
                freeCores);
    }

    private void apply(
            Change change, List<WorkerHost> usable, Supplier<Vacancies> vacancies, Capacity capacity, long nowMillis) {
        Run run = change.run();
        Attempt attempt = run.attempt;
        List<WorkerHost> allowed = run.allowedAmong(usable, fleet, nowMillis);
        if (run.spread() > 0 && change.cores() > 0) {
            if (attempt == null) {
                new SpreadPlacement(fleet, usable, nowMillis)
                        .seatsFor(run)
                        .ifPresent(seats -> attempts.start(run, seats, usable));
            }
        } else if (attempt == null) {
            List<AttemptSeat> seats = allowed.isEmpty()
                    ? List.of()
                    : (allowed.size() == usable.size() ? vacancies.get() : new Vacancies(allowed))
                            .seatsFor(
                                    run,
                                    change.cores(),
                                    run.staysOnOneNode()
                                            ? 1
                                            : Math.min(
                                                    change.cores(),
                                                    change.demand().coresForMemory(capacity)));
            if (!seats.isEmpty()) {
                attempts.start(run, TableHolders.addedTo(seats, run, fleet, nowMillis), usable);
            }
        } else if (attempt.guest) {
            attempt.takeCore(nowMillis);
            attempts.resize(attempt, Placement.grown(run, attempt.seats(), change.cores(), allowed));
        } else if (change.cores() == 0 && !run.isDue()) {
            attempts.yieldCores(attempt);
        } else if (change.cores() == 0) {
            attempts.endTurn(attempt);
        } else if (change.cores() < attempt.cores()) {
            if (fleet.local
                    || !change.demand().needed()
                    || attempt.handOver.isDue(attempt, change.cores(), nowMillis)) {
                attempts.resize(attempt, Placement.shrunk(attempt.seats(), change.cores()));
            }
        } else {
            attempts.resize(attempt, Placement.grown(run, attempt.seats(), change.cores(), allowed));
            if (Placement.gainsFromOtherBuild(attempt, change.cores(), allowed)) {
                attempts.suspend(attempt);
            }
        }
    }
}
