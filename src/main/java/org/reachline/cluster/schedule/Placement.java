package org.reachline.cluster.schedule;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Chooses the nodes of an attempt. An empty list of seats means that there is no room yet. */
final class Placement {
    /** How many attempts beyond its cores a node takes for runs that must be on it. */
    private static final int SPREAD_OVERBOOKING = 3;

    private static final Comparator<Host> MOST_FREE_FIRST =
            Comparator.<Host>comparingInt(host -> host.heldCores + host.trials - host.cores());

    private Placement() {}

    /** Takes up to this many free cores, on at least {@code leastNodes} nodes and otherwise on as few as possible. */
    static List<Seat> onFreeCores(List<Host> hosts, int cores, int leastNodes) {
        if (cores == 1 && leastNodes == 1) {
            // Nearly every task comes this way, so it is spared the sorting.
            return hosts.stream()
                    .filter(host -> host.freeCores() > 0)
                    .min(MOST_FREE_FIRST)
                    .map(host -> new Seat(host, 1))
                    .stream()
                    .toList();
        }
        List<Seat> seats = new ArrayList<>();
        int missing = cores;
        for (Host host : hosts.stream()
                .filter(host -> host.freeCores() > 0)
                .sorted(MOST_FREE_FIRST)
                .toList()) {
            if (missing <= 0 && seats.size() >= leastNodes) {
                break;
            }
            Seat seat = new Seat(host, Math.clamp(missing, 1, host.freeCores()));
            seats.add(seat);
            missing -= seat.threads();
        }
        return seats.size() >= leastNodes ? seats : List.of();
    }

    /** Takes this many nodes on which nothing else runs, the largest first, and more while they have too few cores. */
    static List<Seat> onWholeNodes(List<Host> hosts, int cores, int nodes) {
        List<Host> idle = hosts.stream()
                .filter(host -> host.heldCores == 0)
                .sorted(Comparator.comparingLong(Host::memoryBytes).reversed())
                .toList();
        return onFreeCores(idle, cores, nodes).stream()
                .map(seat -> new Seat(seat.host(), seat.host().cores()))
                .toList();
    }

    /** Takes exactly this many nodes, the least busy, and overbooks them if need be. */
    static List<Seat> onExactly(List<Host> hosts, int nodes, boolean alone) {
        List<Seat> seats = hosts.stream()
                .filter(host -> host.heldCores < (alone ? 1 : host.cores() + SPREAD_OVERBOOKING))
                .sorted(Comparator.<Host, Boolean>comparing(host -> !host.hasDisk())
                        .thenComparing(MOST_FREE_FIRST))
                .limit(nodes)
                .map(host -> new Seat(host, Math.max(1, host.freeCores())))
                .toList();
        return seats.size() == nodes ? seats : List.of();
    }

    /**
     * Gives each former member its former place, and fills the gaps with others. Places decide who talks to whom, so a
     * group that has lost a node then needs few new links.
     */
    static List<Seat> inFormerPlaces(Run run, List<Seat> seats) {
        Map<Host, Seat> unplaced = new LinkedHashMap<>();
        seats.forEach(seat -> unplaced.put(seat.host(), seat));
        @Nullable Seat[] places = new Seat[seats.size()];
        for (int place = 0; place < Math.min(places.length, run.formerHosts.size()); place++) {
            places[place] = unplaced.remove(run.formerHosts.get(place));
        }
        Iterator<Seat> others = unplaced.values().iterator();
        return Arrays.stream(places)
                .map(seat -> seat == null ? others.next() : seat)
                .toList();
    }

    /** Puts a run's former hosts first, or tries another order each time that it fails again. */
    static List<Host> preferredBy(Run run, List<Host> hosts) {
        if (run.formerHosts.isEmpty()) {
            return hosts;
        }
        List<Host> ordered = new ArrayList<>(hosts);
        if (run.setbacks.turn() == 0) {
            Set<Host> former = new HashSet<>(run.formerHosts);
            ordered.sort(Comparator.comparing(host -> !former.contains(host)));
        } else {
            Collections.shuffle(ordered, new SplittableRandom(run.setbacks.turn()));
        }
        return ordered;
    }
}
