package org.reachline.cluster.schedule;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Starts the runs that must be on an exact number of nodes. They keep their groups to the end, and the allocator shares
 * the cores that they leave.
 */
final class SpreadRuns {
    /** How many such runs beyond its cores a node takes. */
    private static final int OVERBOOKING = 3;

    private final Fleet fleet;
    private final Attempts attempts;

    SpreadRuns(Fleet fleet, Attempts attempts) {
        this.fleet = fleet;
        this.attempts = attempts;
    }

    /** Starts waiting runs until one finds no room: needed ones first, and those of the owner who runs the fewest. */
    void start(List<Run> waiting, List<Host> usable, long nowMillis) {
        for (List<Run> left = new ArrayList<>(waiting); !left.isEmpty(); ) {
            Multiset<Owner> running = HashMultiset.create();
            attempts.all().forEach(attempt -> running.add(attempt.payer.owner));
            Run run = Collections.min(
                    left,
                    Comparator.<Run, Boolean>comparing(one -> !one.confirmed)
                            .thenComparingInt(one -> running.count(one.payer().owner)));
            List<Seat> seats = place(run, usable, nowMillis);
            if (seats.isEmpty()) {
                return;
            }
            left.remove(run);
            attempts.start(run, Placement.inFormerPlaces(run, seats), usable);
        }
    }

    /** A large group saturates a small node, which would cost a catalog member its heartbeats. So those come last. */
    private List<Seat> place(Run run, List<Host> usable, long nowMillis) {
        int plainNodes = fleet.offCatalog(fleet.withDisk()).size();
        int nodes = Math.min(
                run.spread(),
                run.retries.any() && plainNodes > 0 ? plainNodes : fleet.all().size());
        List<Host> candidates = nodes <= plainNodes ? fleet.offCatalog(usable) : fleet.responsive(nowMillis);
        boolean alone = run.retries.coresForMemory() > 0;
        List<Seat> seats = Placement.preferredBy(run, candidates).stream()
                .filter(host -> alone ? host.heldCores == 0 : fixedCores(host) < host.cores() + OVERBOOKING)
                .sorted(Comparator.<Host, Boolean>comparing(host -> !host.hasDisk())
                        .thenComparingInt(host -> fixedCores(host) - host.cores()))
                .limit(nodes)
                .map(host -> new Seat(host, Math.max(1, host.cores() - fixedCores(host))))
                .toList();
        return seats.size() == nodes ? seats : List.of();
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
