package org.reachline.cluster.schedule;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.reachline.model.task.Progress;

/**
 * Chooses the nodes of the runs that must be on an exact number of them, during one dispatch. When such a run starts or gives way is up to the allocator,
 * to which it is a demand for all the cores of those nodes.
 */
final class SpreadPlacement {
    private static final int MOST_PER_NODE = 4;

    private final Fleet fleet;
    private final List<WorkerHost> usable;
    private final long nowMillis;

    /** By all that tells runs apart before their first attempt, since thousands of them may wait. */
    private final Map<List<Object>, Integer> coresOfUntried = new HashMap<>();

    /** A run is to have so many of these nodes. */
    private record Offer(List<WorkerHost> hosts, int nodes) {}

    SpreadPlacement(Fleet fleet, List<WorkerHost> usable, long nowMillis) {
        this.usable = usable;
        this.nowMillis = nowMillis;
        this.fleet = fleet;
    }

    /**
     * Returns the cores that a run must be granted, or 0 if it cannot start. At first it is let in like any new task, and shares its nodes,
     * unless it or another needs their memory. Since it is slow to give way, it does not start before it is known to be needed.
     */
    int coresToAskFor(Run run) {
        if (run.attempt != null) {
            return run.attempt.cores();
        }
        if (!run.task.confirmed) {
            return 0;
        }
        if (!run.formerHosts.isEmpty()) {
            return WorkerHost.coresOf(hostsFor(run));
        }
        return coresOfUntried.computeIfAbsent(List.of(run.spread(), run.retries.any()), _ -> {
            List<WorkerHost> hosts = hostsFor(run);
            return haveRoom(hosts) ? 1 : WorkerHost.coresOf(hosts);
        });
    }

    /** Returns the group of a run that has been granted its cores, unless others have still to leave its nodes. */
    Optional<List<AttemptSeat>> seatsFor(Run run) {
        return Optional.of(hostsFor(run))
                .filter(SpreadPlacement::haveRoom)
                .map(hosts -> Placement.inFormerPlaces(
                        run, Lists.transform(hosts, host -> new AttemptSeat(host, host.cores()))));
    }

    private static boolean haveRoom(List<WorkerHost> hosts) {
        return !hosts.isEmpty() && hosts.stream().allMatch(SpreadPlacement::hasRoom);
    }

    private static boolean hasRoom(WorkerHost host) {
        List<Attempt> spread = host.attempts.keySet().stream()
                .filter(attempt -> attempt.run.spread() > 0)
                .toList();
        return spread.stream().filter(attempt -> !attempt.suspended()).count() < MOST_PER_NODE
                && spread.stream().noneMatch(attempt -> attempt.run.hasLackedMemory());
    }

    /** Returns the nodes that a run would start on now, the least busy first, or none while it waits for some. */
    private List<WorkerHost> hostsFor(Run run) {
        Offer offer = offerTo(run);
        List<WorkerHost> open = fleet.heapTrials.openTo(run.task.waiters, offer.hosts());
        if (open.size() < offer.nodes() || (run.hasLackedMemory() && run.awaitsLargerNode(fleet, nowMillis))) {
            return List.of();
        }
        return Placement.preferredBy(run, open).stream()
                .sorted(Comparator.<WorkerHost, Boolean>comparing(host -> !host.hasDisk())
                        .thenComparingInt(host -> host.heldCores))
                .limit(offer.nodes())
                .toList();
    }

    /** Whether a search had fewer nodes while under suspicion, is now cleared, and would resume on more. */
    boolean mayWiden(Attempt attempt) {
        return attempt.narrowed
                && !attempt.run.suspicion.narrowed(nowMillis)
                && !attempt.suspended()
                && attempt.progress.phase() == Progress.Phase.SEARCHING
                && offerTo(attempt.run).nodes() > attempt.seats().size();
    }

    /**
     * A large group saturates a small node, which would cost a catalog member its heartbeats. So those come last, and after
     * a failure only if the run needs their memory. One that has run out of memory gets only the largest nodes.
     */
    private Offer offerTo(Run run) {
        List<WorkerHost> hanging = fleet.toRelieve();
        long leastBytes = leastNodeBytes(run);
        Predicate<WorkerHost> tooSmall = host -> host.memoryBytes() < leastBytes;
        int plainNodes = (int) run.roomyAmong(fleet.offCatalog(fleet.withDisk())).stream()
                .filter(tooSmall.or(WorkerHost::leaving).negate())
                .count();
        int nodes = Math.min(
                run.retries.mostNodes(run.spread()),
                run.retries.any() && plainNodes > 0
                        ? plainNodes
                        : Math.max(1, (int) fleet.all().stream()
                                .filter(host -> host.ofMainBuild && !host.leaving() && !hanging.contains(host))
                                .count()));
        boolean needsAll = run.hasLackedMemory()
                && !run.retries.keepsBreaking()
                && (run.retries.any() || fleet.all().stream().anyMatch(tooSmall));
        List<WorkerHost> responsive = new ArrayList<>(fleet.responsive(nowMillis));
        if (needsAll) {
            nodes = run.fullSpread(fleet);
            responsive.retainAll(Set.copyOf(fleet.withDisk()));
            responsive.removeIf(tooSmall.or(run.passedOver(fleet, nowMillis)));
        }
        if (run.suspicion.narrowed(nowMillis)) {
            List<WorkerHost> allowed = run.allowedAmong(needsAll ? responsive : usable, fleet, nowMillis);
            return new Offer(allowed, Math.clamp(allowed.size(), 1, nodes));
        }
        List<WorkerHost> hosts = new ArrayList<>(nodes <= plainNodes ? fleet.offCatalog(usable) : responsive);
        hosts.removeAll(hanging);
        hosts.removeIf(tooSmall);
        return new Offer(run.roomyAmong(hosts), nodes);
    }

    private long leastNodeBytes(Run run) {
        return run.hasLackedMemory() ? run.leastNodeBytes(fleet, nowMillis) : 0;
    }
}
