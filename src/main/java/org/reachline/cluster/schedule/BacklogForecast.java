package org.reachline.cluster.schedule;

import com.google.common.primitives.Ints;
import org.reachline.cluster.policy.Allocator;
import org.reachline.cluster.policy.Demand;

/** Sums up the unfinished work for operators: the cores that it could use. No decision rests on it. */
final class BacklogForecast {
    private final Fleet fleet;
    private final Drivers drivers;
    private final Runs runs;

    BacklogForecast(Fleet fleet, Drivers drivers, Runs runs) {
        this.fleet = fleet;
        this.drivers = drivers;
        this.runs = runs;
    }

    /** Counts what each needed run could use on nodes like the present ones, and one core for each job that has asked for no task yet. */
    int coresWanted(long nowMillis) {
        int nodeCores = fleet.all().stream().mapToInt(WorkerHost::cores).max().orElse(1);
        long bytesPerCore = fleet.all().stream()
                .mapToLong(host -> host.memoryBytes() / host.cores())
                .max()
                .orElse(Long.MAX_VALUE);
        long cores = drivers.all().stream()
                .filter(job -> job.awaited.stream().noneMatch(task -> task.confirmed))
                .count();
        for (Run run : runs.due()) {
            if (run.task.confirmed && run.spread() > 0) {
                cores += (long) run.spread() * nodeCores;
            } else if (run.task.confirmed) {
                Demand demand = run.demand(run.staysOnOneNode() ? nodeCores : Integer.MAX_VALUE, nowMillis);
                cores += Allocator.coresWanted(demand, Math.max(1, bytesPerCore));
            }
        }
        return Ints.saturatedCast(cores);
    }
}
