package org.reachline.cluster.schedule;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.task.Progress;

/**
 * Starts the runs that must be on an exact number of nodes. Their groups never change while they run, and the allocator
 * shares the cores that they leave. Since they are slow to give way, none starts before it is known to be needed.
 */
final class SpreadRuns {
    /** How many such runs beyond its cores a node takes. */
    private static final int OVERBOOKING = 3;

    /** One that needs its nodes' whole memory waits this long for them to fall idle. Then their searches are suspended. */
    private static final long PATIENCE_MILLIS = 15_000;

    /** One that finds no room waits this long, and a search of another owner that has run as long then gives way. */
    private static final long TURN_MILLIS = 60_000;

    /** Turns among one owner's runs gain that owner little, and cost checkpoints. */
    private static final long OWN_TURN_MILLIS = 600_000;

    /** A turn doubles with each that both runs have had, so that even those which are slow to restore get further. */
    private static final int MOST_DOUBLINGS = 10;

    private final Fleet fleet;
    private final Attempts attempts;

    /** The run that others have given way to. It is the next to start. */
    private Optional<Run> favoured = Optional.empty();

    /** A run is to have so many of these nodes. */
    private record Offer(List<WorkerHost> hosts, int nodes) {}

    SpreadRuns(Fleet fleet, Attempts attempts) {
        this.fleet = fleet;
        this.attempts = attempts;
    }

    /**
     * Starts needed runs until one finds no room: one that starves first, and then those of the owner who runs the
     * fewest, the longest waiting first. Owners who run fewer pass one that finds no room, until a search gives way to it.
     * All pass it on nodes that are too small for it. One for which those are too few holds up nobody meanwhile.
     * Returns the nodes that are being cleared for the next, and must get no other work.
     */
    Set<WorkerHost> start(List<Run> waiting, List<WorkerHost> usable, long nowMillis) {
        List<Run> left = waiting.stream()
                .filter(run -> run.confirmed && !(needsMemory(run) && run.awaitsLargerNode(fleet, nowMillis)))
                .collect(Collectors.toCollection(ArrayList::new));
        favoured = favoured.filter(left::contains);
        widen(usable, nowMillis);
        Map<Run, Long> passesBelowBytes = new HashMap<>();
        while (!left.isEmpty()) {
            Multiset<JobOwner> running = HashMultiset.create();
            spreadAttempts().forEach(attempt -> running.add(attempt.payer.owner));
            Run run = favoured.orElseGet(() -> Collections.min(
                    left,
                    Comparator.<Run, Boolean>comparing(one -> !starves(one, nowMillis))
                            .thenComparingInt(one -> running.count(one.payer().owner))
                            .thenComparingLong(one -> -one.history.stateMillis(nowMillis))));
            Offer offer = offerTo(run, usable, nowMillis);
            long belowBytes = passesBelowBytes.getOrDefault(run, Long.MAX_VALUE);
            List<WorkerHost> open = smallerThan(belowBytes, offer.hosts());
            if (open.size() < offer.nodes() && passesBelowBytes.containsKey(run)) {
                left.remove(run);
                continue;
            }
            List<WorkerHost> roomy = withRoom(run, open, nowMillis);
            if (roomy.size() < offer.nodes()) {
                if (offer.hosts().size() >= offer.nodes() && !passesBelowBytes.containsKey(run)) {
                    makeRoom(run, Sets.difference(Set.copyOf(offer.hosts()), Set.copyOf(roomy)), running, nowMillis);
                }
                if (favoured.isPresent()) {
                    break;
                }
                int ownRuns = running.count(run.payer().owner);
                Predicate<Run> isBehind = one -> running.count(one.payer().owner) >= ownRuns;
                long leastBytes = leastNodeBytes(run, nowMillis);
                left.remove(run);
                if (smallerThan(leastBytes, usable).isEmpty()) {
                    left.removeIf(isBehind);
                }
                left.stream().filter(isBehind).forEach(one -> passesBelowBytes.merge(one, leastBytes, Math::min));
                continue;
            }
            List<WorkerHost> hosts = roomy.subList(0, offer.nodes());
            if (starves(run, nowMillis) && !clear(hosts)) {
                return Set.copyOf(hosts);
            }
            left.remove(run);
            favoured = Optional.empty();
            List<AttemptSeat> seats = hosts.stream()
                    .map(host -> new AttemptSeat(host, Math.max(1, host.cores() - fixedCores(host))))
                    .toList();
            attempts.start(run, Placement.inFormerPlaces(run, seats), usable);
        }
        return Set.of();
    }

    /** Suspends the searches that had fewer nodes while under suspicion and are now cleared. They resume on all. */
    private void widen(List<WorkerHost> usable, long nowMillis) {
        spreadAttempts()
                .filter(attempt -> attempt.narrowed && !attempt.run.suspicion.narrowed(nowMillis) && searches(attempt))
                .filter(attempt -> offerTo(attempt.run, usable, nowMillis).nodes()
                        > attempt.seats().size())
                .forEach(attempts::suspend);
    }

    /** Suspends one search that has had its turn on these nodes, unless another is about to leave them. */
    private void makeRoom(Run waiter, Set<WorkerHost> full, Multiset<JobOwner> running, long nowMillis) {
        if (waiter.history.stateMillis(nowMillis) < TURN_MILLIS) {
            return;
        }
        List<Attempt> inTheWay = spreadAttempts()
                .filter(attempt -> attempt.hosts().stream().anyMatch(full::contains))
                .toList();
        if (inTheWay.stream().anyMatch(Attempt::suspended)) {
            return;
        }
        inTheWay.stream()
                .filter(attempt ->
                        searches(attempt) && nowMillis - attempt.startedMillis >= turnMillis(attempt, waiter, running))
                .max(Comparator.<Attempt>comparingInt(attempt -> running.count(attempt.payer.owner))
                        .thenComparingLong(attempt -> -attempt.startedMillis))
                .ifPresent(attempt -> {
                    attempts.suspend(attempt);
                    attempt.run.turns++;
                    favoured = Optional.of(waiter);
                });
    }

    private static long turnMillis(Attempt attempt, Run waiter, Multiset<JobOwner> running) {
        boolean fairer = running.count(attempt.payer.owner) > running.count(waiter.payer().owner);
        int doublings = Math.min(MOST_DOUBLINGS, Math.min(attempt.run.turns, waiter.turns));
        return (fairer ? TURN_MILLIS : OWN_TURN_MILLIS) << doublings;
    }

    private Stream<Attempt> spreadAttempts() {
        return attempts.all().stream().filter(attempt -> attempt.run.spread() > 0);
    }

    private static boolean searches(Attempt attempt) {
        return !attempt.suspended() && attempt.progress.phase() == Progress.Phase.SEARCHING;
    }

    private static boolean starves(Run run, long nowMillis) {
        return needsMemory(run) && run.history.stateMillis(nowMillis) > PATIENCE_MILLIS;
    }

    /** Suspends the searches on some nodes, and tells whether none is left. No other work can be suspended, or holds much. */
    private boolean clear(List<WorkerHost> hosts) {
        List<Attempt> searches = hosts.stream()
                .flatMap(host -> host.attempts.keySet().stream())
                .filter(attempt -> attempt.suspended() || searches(attempt))
                .distinct()
                .toList();
        searches.stream().filter(attempt -> !attempt.suspended()).forEach(attempts::suspend);
        return searches.isEmpty();
    }

    /**
     * A large group saturates a small node, which would cost a catalog member its heartbeats. So those come last, and after
     * a failure only if the run needs their memory. One that has run out of memory gets only the largest nodes.
     */
    private Offer offerTo(Run run, List<WorkerHost> usable, long nowMillis) {
        List<WorkerHost> hanging = fleet.toRelieve();
        long leastBytes = leastNodeBytes(run, nowMillis);
        Predicate<WorkerHost> tooSmall = host -> host.memoryBytes() < leastBytes;
        int plainNodes = (int) run.roomyAmong(fleet.offCatalog(fleet.withDisk())).stream()
                .filter(tooSmall.negate())
                .count();
        int nodes = Math.min(
                run.retries.keepsBreaking() ? 1 : run.spread(),
                run.retries.any() && plainNodes > 0 ? plainNodes : fleet.all().size() - hanging.size());
        boolean needsAll = needsMemory(run)
                && !run.retries.keepsBreaking()
                && (run.retries.any() || fleet.all().stream().anyMatch(tooSmall));
        List<WorkerHost> responsive = new ArrayList<>(fleet.responsive(nowMillis));
        if (needsAll) {
            nodes = run.fullSpread(fleet);
            responsive.retainAll(Set.copyOf(fleet.withDisk()));
            Predicate<String> passedOver = run.passedOver(fleet, nowMillis);
            responsive.removeIf(tooSmall.or(host -> passedOver.test(fleet.originOf(host))));
        }
        if (run.suspicion.narrowed(nowMillis)) {
            List<WorkerHost> allowed = run.allowedAmong(needsAll ? responsive : usable, fleet, nowMillis);
            return new Offer(allowed, Math.clamp(allowed.size(), 1, nodes));
        }
        List<WorkerHost> hosts = nodes <= plainNodes ? new ArrayList<>(fleet.offCatalog(usable)) : responsive;
        hosts.removeAll(hanging);
        hosts.removeIf(tooSmall);
        return new Offer(run.roomyAmong(hosts), nodes);
    }

    private long leastNodeBytes(Run run, long nowMillis) {
        return needsMemory(run) ? run.leastNodeBytes(fleet, nowMillis) : 0;
    }

    private static List<WorkerHost> smallerThan(long memoryBytes, List<WorkerHost> hosts) {
        return hosts.stream().filter(host -> host.memoryBytes() < memoryBytes).toList();
    }

    private static boolean needsMemory(Run run) {
        return run.retries.coresForMemory() > 0;
    }

    /** Whether a spread run has the node that needs its whole memory. Others wait for their turn. */
    private static boolean reserved(WorkerHost host) {
        return host.attempts.keySet().stream()
                .anyMatch(attempt -> attempt.run.spread() > 0 && needsMemory(attempt.run));
    }

    private static List<WorkerHost> withRoom(Run run, List<WorkerHost> candidates, long nowMillis) {
        if (starves(run, nowMillis)) {
            // The nodes that are being cleared must stay the same, so their load has no say.
            return candidates.stream()
                    .filter(host -> !host.hasSpreadRuns())
                    .sorted(Comparator.<WorkerHost, Boolean>comparing(host -> !host.hasDisk())
                            .thenComparingLong(host -> -host.memoryBytes()))
                    .toList();
        }
        boolean alone = needsMemory(run);
        return Placement.preferredBy(run, candidates).stream()
                .filter(host -> !reserved(host))
                .filter(host -> alone ? host.heldCores == 0 : fixedCores(host) < host.cores() + OVERBOOKING)
                .sorted(Comparator.<WorkerHost, Boolean>comparing(host -> !host.hasDisk())
                        .thenComparingInt(host -> fixedCores(host) - host.cores()))
                .toList();
    }

    /**
     * Returns the cores of a node that the allocator cannot take back: a spread run's, and one of each coordinator. The short
     * tasks that the allocator starts beyond the node's cores do not count, since a backlog keeps those places filled.
     */
    private static int fixedCores(WorkerHost host) {
        int spread = 0;
        int coordinators = 0;
        for (Map.Entry<Attempt, Integer> part : host.attempts.entrySet()) {
            Attempt attempt = part.getKey();
            if (attempt.run.spread() > 0) {
                spread += part.getValue();
            } else if (attempt.coordinator().equals(host)) {
                coordinators++;
            }
        }
        return spread + Math.min(coordinators, host.cores());
    }
}
