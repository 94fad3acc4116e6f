package org.reachline.cluster.schedule;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups of new attempts among some nodes, during one dispatch and after all cores that it takes back are free. Hundreds of
 * attempts may start at once, so it looks at every node once, and not once for each.
 */
final class Vacancies {
    /** A node whose core may be shared. The least harm is done with memory, outside any group, and beside the busiest owner's work. */
    private record Shared(WorkerHost host, boolean mostlyFull, boolean inGroup, int overbooked, int ownerLoad) {
        static final Comparator<Shared> ORDER = Comparator.comparing(Shared::mostlyFull)
                .thenComparing(Shared::inGroup)
                .thenComparingInt(Shared::overbooked)
                .thenComparingInt(shared -> -shared.ownerLoad)
                .thenComparing(Shared::host, Placement.BEST_FIRST);
    }

    private final List<WorkerHost> hosts;
    private final List<WorkerHost> free;
    private final Multiset<JobOwner> load = HashMultiset.create();
    private final Queue<Shared> toShare = new PriorityQueue<>(Shared.ORDER);
    private @Nullable WorkerHost lastShared;

    Vacancies(List<WorkerHost> hosts) {
        this.hosts = hosts;
        free = hosts.stream()
                .filter(host -> host.freeCores() > 0)
                .sorted(Placement.BEST_FIRST)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /**
     * Returns the group of a new attempt. If no core is free, it shares one. It has none yet if it needs memory that
     * another group has still to give up.
     */
    List<AttemptSeat> seatsFor(Run run, int cores, int leastCores) {
        free.removeIf(host -> host.freeCores() == 0);
        List<WorkerHost> shared = run.sharedHostsWithTables().stream()
                .filter(host -> host.freeCores() == 0 && hosts.contains(host))
                .toList();
        List<AttemptSeat> seats = Placement.grown(
                run,
                List.of(),
                cores,
                shared.isEmpty()
                        ? free
                        : Stream.concat(free.stream(), shared.stream()).toList());
        if (leastCores > 1
                && AttemptSeat.coresOf(seats)
                        < Math.min(
                                leastCores,
                                free.stream().mapToInt(WorkerHost::freeCores).sum())) {
            return List.of();
        }
        return seats.isEmpty() ? List.of(new AttemptSeat(nextToShare(), 1)) : Placement.inFormerPlaces(run, seats);
    }

    private WorkerHost nextToShare() {
        if (lastShared == null) {
            hosts.forEach(host -> host.attempts.keySet().forEach(attempt -> load.add(attempt.payer.owner)));
            hosts.forEach(this::offerToShare);
        } else {
            offerToShare(lastShared);
        }
        lastShared = toShare.remove().host();
        return lastShared;
    }

    private void offerToShare(WorkerHost host) {
        int ownerLoad = host.attempts.keySet().stream()
                .mapToInt(attempt -> load.count(attempt.payer.owner))
                .min()
                .orElse(0);
        toShare.add(
                new Shared(host, host.mostlyFull(), host.largestGroup() > 1, host.heldCores - host.cores(), ownerLoad));
    }
}
