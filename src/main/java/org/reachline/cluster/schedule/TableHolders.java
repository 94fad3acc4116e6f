package org.reachline.cluster.schedule;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps in a search all sound nodes that hold its tables after a fault, even if they are slow just then, or their cores are now due to other
 * work. The group may then shrink like any that is running, which costs it no states.
 */
final class TableHolders {
    private TableHolders() {}

    /** Adds them to the group of a run's next attempt, which is not empty. A run that keeps breaking is meant to try other nodes. */
    static List<AttemptSeat> addedTo(List<AttemptSeat> seats, Run run, Fleet fleet, long nowMillis) {
        if (run.staysOnOneNode() || run.composes() || !run.retries.any() || run.retries.turn() > 0) {
            return seats;
        }
        Map<WorkerHost, Integer> threads = new LinkedHashMap<>();
        seats.forEach(seat -> threads.put(seat.host(), seat.threads()));
        List<WorkerHost> holders = fleet.largestGroup().stream()
                .filter(host -> threadsOn(host, run, fleet) > 0
                        && !host.leaving()
                        && host.heardMillis > nowMillis - fleet.quietMillis()
                        && host.build().equals(seats.getFirst().host().build()))
                .toList();
        List<WorkerHost> all = Stream.concat(threads.keySet().stream(), holders.stream())
                .distinct()
                .toList();
        run.allowedAmong(all, fleet, nowMillis).stream()
                .filter(holders::contains)
                .forEach(host -> threads.merge(host, threadsOn(host, run, fleet), Math::max));
        return Placement.seatsOf(threads);
    }

    /** A new leader can only guess whose tables a node holds, so it takes no node that other work could have. */
    private static int threadsOn(WorkerHost host, Run run, Fleet fleet) {
        return run.mayHaveLeftTablesOn(host) && !fleet.welcomesWork(host)
                ? host.freeCores()
                : run.threadsAtFault.getOrDefault(host.peer(), 0);
    }
}
