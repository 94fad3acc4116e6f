package org.reachline.cluster.schedule;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.reachline.task.Progress;

/**
 * Starts the runs that must be on an exact number of nodes. They keep their groups to the end, and the allocator shares
 * the cores that they leave. Since none gives its nodes back, none starts before it is known to be needed.
 */
final class SpreadRuns {
    /** How many such runs beyond its cores a node takes. */
    private static final int OVERBOOKING = 3;

    /** One that needs its nodes' whole memory waits this long for them to fall idle. Then their searches are suspended. */
    private static final long PATIENCE_MILLIS = 15_000;

    private final Fleet fleet;
    private final Attempts attempts;

    SpreadRuns(Fleet fleet, Attempts attempts) {
        this.fleet = fleet;
        this.attempts = attempts;
    }

    /**
     * Starts needed runs until one finds no room: one that starves first, and then those of the owner who runs the fewest.
     * Returns the nodes that are being cleared for the next, and must get no other work.
     */
    Set<Host> start(List<Run> waiting, List<Host> usable, long nowMillis) {
        List<Run> left = waiting.stream().filter(run -> run.confirmed).collect(Collectors.toCollection(ArrayList::new));
        while (!left.isEmpty()) {
            Multiset<Owner> running = HashMultiset.create();
            attempts.all().forEach(attempt -> running.add(attempt.payer.owner));
            Run run = Collections.min(
                    left,
                    Comparator.<Run, Boolean>comparing(one -> !starves(one, nowMillis))
                            .thenComparingInt(one -> running.count(one.payer().owner)));
            List<Host> hosts = place(run, usable, nowMillis);
            if (hosts.isEmpty()) {
                break;
            }
            if (starves(run, nowMillis) && !clear(hosts)) {
                return Set.copyOf(hosts);
            }
            left.remove(run);
            List<Seat> seats = hosts.stream()
                    .map(host -> new Seat(host, Math.max(1, host.cores() - fixedCores(host))))
                    .toList();
            attempts.start(run, Placement.inFormerPlaces(run, seats), usable);
        }
        return Set.of();
    }

    private static boolean starves(Run run, long nowMillis) {
        return run.retries.coresForMemory() > 0 && run.history.stateMillis(nowMillis) > PATIENCE_MILLIS;
    }

    /** Suspends the searches on some nodes, and tells whether none is left. No other work can be suspended, or holds much. */
    private boolean clear(List<Host> hosts) {
        List<Attempt> searches = hosts.stream()
                .flatMap(host -> host.attempts.keySet().stream())
                .filter(attempt -> attempt.suspended() || attempt.progress.phase() == Progress.Phase.SEARCHING)
                .distinct()
                .toList();
        searches.stream().filter(attempt -> !attempt.suspended()).forEach(attempts::suspend);
        return searches.isEmpty();
    }

    /** A large group saturates a small node, which would cost a catalog member its heartbeats. So those come last. */
    private List<Host> place(Run run, List<Host> usable, long nowMillis) {
        int plainNodes = run.roomyAmong(fleet.offCatalog(fleet.withDisk())).size();
        int nodes = Math.min(
                run.retries.keepsBreaking() ? 1 : run.spread(),
                run.retries.any() && plainNodes > 0 ? plainNodes : fleet.all().size());
        List<Host> candidates =
                run.roomyAmong(nodes <= plainNodes ? fleet.offCatalog(usable) : fleet.responsive(nowMillis));
        if (run.suspicion.confined()) {
            candidates = run.allowedAmong(usable, fleet, nowMillis);
            nodes = Math.min(nodes, candidates.size());
        }
        // The nodes that are being cleared must stay the same, so their load has no say.
        List<Host> hosts = starves(run, nowMillis)
                ? candidates.stream()
                        .filter(host -> host.attempts.keySet().stream().allMatch(attempt -> attempt.run.spread() == 0))
                        .sorted(Comparator.<Host, Boolean>comparing(host -> !host.hasDisk())
                                .thenComparingLong(host -> -host.memoryBytes()))
                        .toList()
                : withRoom(run, candidates);
        return hosts.size() < nodes ? List.of() : hosts.subList(0, nodes);
    }

    private static List<Host> withRoom(Run run, List<Host> candidates) {
        boolean alone = run.retries.coresForMemory() > 0;
        return Placement.preferredBy(run, candidates).stream()
                .filter(host -> alone ? host.heldCores == 0 : fixedCores(host) < host.cores() + OVERBOOKING)
                .sorted(Comparator.<Host, Boolean>comparing(host -> !host.hasDisk())
                        .thenComparingInt(host -> fixedCores(host) - host.cores()))
                .toList();
    }

    /** Returns the cores of a node that the allocator cannot take back: a spread run's, and one of each coordinator. */
    private static int fixedCores(Host host) {
        int cores = 0;
        for (Map.Entry<Attempt, Integer> part : host.attempts.entrySet()) {
            Attempt attempt = part.getKey();
            if (attempt.run.spread() > 0) {
                cores += part.getValue();
            } else if (attempt.coordinator().equals(host)) {
                cores++;
            }
        }
        return cores;
    }
}
