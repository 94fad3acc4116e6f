package org.reachline.cluster.schedule;

import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps in a search the nodes that are slow at the moment of a fault. They get no new work, but they hold its tables, and most spells pass
 * within seconds. {@link Evacuation} decides later whether to leave them.
 */
final class SlowSurvivors {
    private SlowSurvivors() {}

    /** Adds them to the group of a run's next attempt, which is not empty. */
    static List<AttemptSeat> addedTo(List<AttemptSeat> seats, Run run, Fleet fleet, long nowMillis) {
        if (run.staysOnOneNode() || run.composes() || run.retries.turn() > 0) {
            return seats;
        }
        List<WorkerHost> slow = fleet.largestGroup().stream()
                .filter(host -> !host.leaving() && !fleet.welcomesWork(host) && host.freeCores() > 0)
                .filter(host -> (run.failedLast && run.hasTablesOn(host)) || run.mayHaveLeftTablesOn(host))
                .filter(host -> host.build().equals(seats.getFirst().host().build()))
                .toList();
        if (slow.isEmpty()) {
            return seats;
        }
        List<WorkerHost> all = Stream.concat(seats.stream().map(AttemptSeat::host), slow.stream())
                .toList();
        return Stream.concat(
                        seats.stream(),
                        run.allowedAmong(all, fleet, nowMillis).stream()
                                .filter(slow::contains)
                                .map(host -> new AttemptSeat(host, host.freeCores())))
                .toList();
    }
}
