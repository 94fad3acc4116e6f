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
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.reachline.model.task.Progress;

/** Chooses the nodes of a group whose number of cores is given. They all run one build. */
final class Placement {
    /** Like processors differ by less than this factor in what they measure. */
    private static final double LIKE_SPEEDS = 1.5;

    /**
     * Nodes of about one speed come together, the faster first. Among them the catalog's members come last, and before those the
     * nodes that read models, since those are slow at times. Between the rest, the quicker memory decides.
     */
    static final Comparator<WorkerHost> BEST_FIRST = Comparator.<WorkerHost>comparingInt(
                    host -> host.heldCores - host.cores())
            .thenComparing(WorkerHost::mostlyFull)
            .thenComparingLong(host -> -Math.round(Math.log(host.relativeSpeed) / Math.log(LIKE_SPEEDS)))
            .thenComparing(host -> host.catalogMember)
            .thenComparingInt(host -> host.driven.size())
            .thenComparingDouble(host -> host.vitals.speed().readNanos());

    private Placement() {}

    /**
     * Adds free cores to a group until it has this many or none is left: first those of its own nodes, and then those with
     * room for a share of its states.
     */
    static List<AttemptSeat> grown(Run run, List<AttemptSeat> group, int cores, List<WorkerHost> usable) {
        Map<WorkerHost, Integer> threads = new LinkedHashMap<>();
        group.forEach(seat -> threads.put(seat.host(), seat.threads()));
        int missing = cores - AttemptSeat.coresOf(group);
        long bytesEach = run.history.progress().memoryBytes() / cores;
        ToIntFunction<WorkerHost> room = host -> threads.containsKey(host) || run.hasTablesOn(host)
                ? Math.max(host.freeCores(), run.sharedHostsWithTables().contains(host) ? 1 : 0)
                : host.freeCoresWith(bytesEach);
        List<WorkerHost> free =
                usable.stream().filter(host -> room.applyAsInt(host) > 0).toList();
        List<WorkerHost> candidates = new ArrayList<>(preferredBy(run, free));
        candidates.sort(Comparator.comparing(host -> !threads.containsKey(host)));
        String build = group.isEmpty()
                ? buildFor(run.staysOnOneNode() ? 1 : cores, candidates)
                : group.getFirst().host().build();
        candidates.removeIf(host -> !host.build().equals(build));
        if (run.staysOnOneNode() && !candidates.isEmpty()) {
            candidates.retainAll(Set.of(
                    group.isEmpty() ? candidates.getFirst() : group.getFirst().host()));
        }
        for (Iterator<WorkerHost> next = candidates.iterator(); missing > 0 && next.hasNext(); ) {
            WorkerHost host = next.next();
            int taken = Math.min(missing, room.applyAsInt(host));
            threads.merge(host, taken, Integer::sum);
            missing -= taken;
        }
        return seatsOf(threads);
    }

    /** Tells whether a search that cannot grow among the nodes of its build would have twice its cores on another's. */
    static boolean gainsFromOtherBuild(Attempt attempt, int cores, List<WorkerHost> usable) {
        String own = attempt.coordinator().build();
        List<WorkerHost> others =
                usable.stream().filter(host -> !host.build().equals(own)).toList();
        return attempt.progress.phase() == Progress.Phase.SEARCHING
                && freeCoresByBuild(others).values().stream()
                        .anyMatch(free -> Math.min(cores, free) >= 2 * attempt.cores());
    }

    /** Returns the build of the best node, unless another has more of the cores that a new group is to get. */
    private static String buildFor(int cores, List<WorkerHost> bestFirst) {
        return freeCoresByBuild(bestFirst).entrySet().stream()
                .max(Comparator.comparingInt(build -> Math.min(cores, build.getValue())))
                .map(Map.Entry::getKey)
                .orElse("");
    }

    private static Map<String, Integer> freeCoresByBuild(List<WorkerHost> hosts) {
        Map<String, Integer> cores = new LinkedHashMap<>();
        hosts.forEach(host -> cores.merge(host.build(), host.freeCores(), Integer::sum));
        return cores;
    }

    /** Takes cores from a group until it has this many: first those of its busiest nodes, and last its coordinator's. */
    static List<AttemptSeat> shrunk(List<AttemptSeat> group, int cores) {
        Map<WorkerHost, Integer> threads = new LinkedHashMap<>();
        group.forEach(seat -> threads.put(seat.host(), seat.threads()));
        List<AttemptSeat> worstFirst =
                new ArrayList<>(group.subList(1, group.size()).reversed());
        worstFirst.sort(Comparator.comparing(AttemptSeat::host, BEST_FIRST.reversed()));
        worstFirst.add(group.getFirst());
        int surplus = AttemptSeat.coresOf(group) - cores;
        for (AttemptSeat seat : worstFirst) {
            int given = Math.min(surplus, seat.threads());
            threads.put(seat.host(), seat.threads() - given);
            surplus -= given;
        }
        return seatsOf(threads);
    }

    /**
     * Gives each former member its former place, and fills the gaps with others. Places decide who talks to whom, so a
     * group that has lost a node then needs few new links.
     */
    static List<AttemptSeat> inFormerPlaces(Run run, List<AttemptSeat> seats) {
        // After repeated failures the order is meant to change, and after a lack of memory the largest node leads.
        if (run.retries.turn() > 0 || run.hasLackedMemory()) {
            return seats;
        }
        Map<WorkerHost, AttemptSeat> unplaced = new LinkedHashMap<>();
        seats.forEach(seat -> unplaced.put(seat.host(), seat));
        @Nullable AttemptSeat[] places = new AttemptSeat[seats.size()];
        for (int place = 0; place < Math.min(places.length, run.formerHosts.size()); place++) {
            places[place] = unplaced.remove(run.formerHosts.get(place));
        }
        Iterator<AttemptSeat> others = unplaced.values().iterator();
        return Arrays.stream(places)
                .map(seat -> seat == null ? others.next() : seat)
                .toList();
    }

    /** Puts a run's former hosts first, or tries another order each time that it fails again. */
    static List<WorkerHost> preferredBy(Run run, List<WorkerHost> hosts) {
        List<WorkerHost> ordered = new ArrayList<>(hosts);
        if (run.retries.turn() > 0) {
            Collections.shuffle(ordered, new SplittableRandom(run.retries.turn()));
        } else if (run.hasLackedMemory()) {
            ordered.sort(Comparator.<WorkerHost>comparingLong(host -> -host.memoryBytes() / (1 + host.heldCores))
                    .thenComparing(BEST_FIRST));
        } else {
            Set<WorkerHost> former = new HashSet<>(run.formerHosts);
            ordered.sort(Comparator.<WorkerHost, Boolean>comparing(
                            host -> !former.contains(host) && !run.mayHaveLeftTablesOn(host))
                    .thenComparing(BEST_FIRST));
        }
        return ordered;
    }

    static List<AttemptSeat> seatsOf(Map<WorkerHost, Integer> threads) {
        return threads.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(entry -> new AttemptSeat(entry.getKey(), entry.getValue()))
                .toList();
    }
}
