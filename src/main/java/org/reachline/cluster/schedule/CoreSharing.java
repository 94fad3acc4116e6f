package org.reachline.cluster.schedule;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.cluster.policy.Allocator;
import org.reachline.cluster.policy.Capacity;
import org.reachline.cluster.policy.Demand;

/** Asks the {@link Allocator} how many cores each run is to have, and starts, resizes and suspends attempts to match. */
final class CoreSharing {
    /** A change of group stops a search for 0.2 to 0.5 s. */
    private static final long MOVE_MILLIS = 400;

    private record Change(Run run, Demand demand, int cores) {
        /** Cores are given up before any are taken, and large groups choose their nodes before small ones. */
        static final Comparator<Change> ORDER = Comparator.<Change, Boolean>comparing(
                        change -> change.cores > change.demand.heldCores())
                .thenComparingInt(change -> -change.cores)
                .thenComparingLong(change -> -change.demand.outlook().expectedMillis());
    }

    private final Fleet fleet;
    private final Runs runs;
    private final Attempts attempts;
    private final SpreadRuns spreadRuns;

    CoreSharing(Fleet fleet, Runs runs, Attempts attempts) {
        this.fleet = fleet;
        this.runs = runs;
        this.attempts = attempts;
        spreadRuns = new SpreadRuns(fleet, attempts);
    }

    /** A run that pauses after a failure is given its cores, which stay free until it starts. */
    void share(List<WorkerHost> usable, long nowMillis) {
        if (usable.isEmpty() || runs.all().isEmpty()) {
            return;
        }
        List<Run> sized = new ArrayList<>();
        List<Run> spread = new ArrayList<>();
        for (Run run : runs.all()) {
            if (run.attempt == null
                    && run.allowedAmong(usable, fleet, nowMillis).isEmpty()) {
                continue;
            }
            if (run.attempt == null && run.retries.mayRetry(usable.size(), fleet.awaitsNodes(nowMillis), nowMillis)) {
                (run.spread() > 0 ? spread : sized).add(run);
            } else if (run.spread() == 0
                    && (run.attempt == null ? run.retries.pausing(nowMillis) : !run.attempt.suspended())) {
                sized.add(run);
            }
        }
        Set<WorkerHost> kept = spreadRuns.start(spread, usable, nowMillis);
        List<WorkerHost> left = kept.isEmpty()
                ? usable
                : usable.stream().filter(host -> !kept.contains(host)).toList();
        if (!left.isEmpty()) {
            sized.removeIf(
                    run -> run.attempt == null ? waitsForSpreadRuns(run, usable, kept) : run.attempt.suspended());
            allocate(sized, left, nowMillis);
        }
    }

    /** The allocator would give a run whatever spread runs leave, even if it has already filled that much. */
    private static boolean waitsForSpreadRuns(Run run, List<WorkerHost> usable, Set<WorkerHost> kept) {
        if (run.retries.coresForMemory() == 0) {
            return false;
        }
        List<WorkerHost> roomy = run.roomyAmong(usable);
        int left = (int) roomy.stream()
                .filter(host -> !host.hasSpreadRuns() && !kept.contains(host))
                .count();
        return left < roomy.size() && (left == 0 || run.retries.tooFew(left));
    }

    private void allocate(List<Run> sized, List<WorkerHost> usable, long nowMillis) {
        List<Demand> demands = sized.stream()
                .map(run -> run.demand(mostCores(run, usable, nowMillis), nowMillis))
                .toList();
        Capacity capacity = capacity(usable, demands);
        int[] cores = Allocator.allocate(demands, capacity);
        Supplier<Vacancies> vacancies = Suppliers.memoize(() -> new Vacancies(usable));
        IntStream.range(0, cores.length)
                .filter(index -> cores[index] != demands.get(index).heldCores())
                .mapToObj(index -> new Change(sized.get(index), demands.get(index), cores[index]))
                .filter(change -> !change.run().retries.pausing(nowMillis))
                .sorted(Change.ORDER)
                .forEach(change -> apply(change, usable, vacancies, capacity, nowMillis));
    }

    private int mostCores(Run run, List<WorkerHost> usable, long nowMillis) {
        List<WorkerHost> allowed = run.allowedAmong(usable, fleet, nowMillis);
        return allowed.size() == usable.size() ? Integer.MAX_VALUE : Math.max(1, WorkerHost.coresOf(allowed));
    }

    /**
     * Counts what the demands hold and what usable nodes have beyond their load, so that a quiet node moves no group. Spread
     * runs take no core from a group that needs several for its memory, but share them with it.
     */
    private static Capacity capacity(List<WorkerHost> usable, List<Demand> demands) {
        int cores = demands.stream().mapToInt(Demand::heldCores).sum();
        long bytesPerCore = Long.MAX_VALUE;
        for (WorkerHost host : usable) {
            // What spread runs overbook on one node takes nothing from another.
            cores += Math.max(host.cores(), host.spreadCores()) - host.heldCores;
            bytesPerCore = Math.min(bytesPerCore, host.memoryBytes() / host.cores());
        }
        int spreadCores = usable.stream()
                .mapToInt(host -> Math.min(host.cores(), host.spreadCores()))
                .sum();
        Capacity whole = new Capacity(Math.max(1, cores + spreadCores), Math.max(1, bytesPerCore), MOVE_MILLIS);
        int heldForMemory = demands.stream()
                .filter(demand -> demand.coresForMemory(whole) > 1)
                .mapToInt(Demand::heldCores)
                .sum();
        return new Capacity(
                Math.clamp(Math.max(cores, heldForMemory), 1, whole.cores()),
                whole.bytesPerCore(),
                MOVE_MILLIS,
                usable.stream().mapToInt(WorkerHost::freeCores).sum());
    }

    private void apply(
            Change change, List<WorkerHost> usable, Supplier<Vacancies> vacancies, Capacity capacity, long nowMillis) {
        Run run = change.run();
        Attempt attempt = run.attempt;
        List<WorkerHost> allowed = run.allowedAmong(usable, fleet, nowMillis);
        if (attempt == null) {
            List<AttemptSeat> seats = allowed.isEmpty()
                    ? List.of()
                    : (allowed.size() == usable.size() ? vacancies.get() : new Vacancies(allowed))
                            .seatsFor(
                                    run,
                                    change.cores(),
                                    Math.min(change.cores(), change.demand().coresForMemory(capacity)));
            if (!seats.isEmpty()) {
                attempts.start(run, seats, usable);
            }
        } else if (attempt.guest) {
            attempt.takeCore(nowMillis);
            attempts.resize(attempt, Placement.grown(run, attempt.seats(), change.cores(), allowed));
        } else if (change.cores() == 0) {
            attempts.suspend(attempt);
        } else if (change.cores() < attempt.cores()) {
            attempts.resize(attempt, Placement.shrunk(attempt.seats(), change.cores()));
        } else {
            attempts.resize(attempt, Placement.grown(run, attempt.seats(), change.cores(), allowed));
        }
    }
}
