package org.reachline.cluster.schedule;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Ints;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.policy.Allocator;
import org.reachline.cluster.policy.Demand;

/** Sums up the unfinished work for operators: the cores that it could use, and when it should end. No decision rests on it. */
final class BacklogForecast {
    /** The pace is that of so many jobs. */
    private static final int PACING_JOBS = 100;

    private final Fleet fleet;
    private final Drivers drivers;
    private final Runs runs;

    /** When the cluster last began to have work, and then when each job ended, as far as they set the pace. */
    private final Queue<Long> marksMillis = EvictingQueue.create(PACING_JOBS + 1);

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

    /** Is called before a job is added. */
    void noteAdmission(long nowMillis) {
        if (drivers.all().isEmpty()) {
            marksMillis.clear();
            marksMillis.add(nowMillis);
        }
    }

    void noteEnding(long nowMillis) {
        marksMillis.add(nowMillis);
    }

    /**
     * Returns the longest of three times: that of all open jobs at the latest pace, that of the known tasks on all cores, and that of the
     * longest task on the cores that it has. Is null without jobs, or while nothing tells.
     */
    @Nullable
    Long secondsLeft(long nowMillis) {
        int cores = WorkerHost.coresOf(fleet.usable(nowMillis));
        if (drivers.all().isEmpty() || cores == 0) {
            return null;
        }
        int ended = marksMillis.size() - 1;
        double millis = ended == 0
                ? 0
                : (double) (nowMillis - marksMillis.element()) * drivers.all().size() / ended;
        double workMillis = 0;
        for (Run run : runs.due()) {
            // A task that has outlasted half of its forecast, or has none, is as likely as not to need as much again.
            long doneMillis = run.history.progress().cpuMillis();
            double leftMillis = run.task.confirmed ? Math.max(run.estimate().cpuMillis() - doneMillis, doneMillis) : 0;
            workMillis += leftMillis;
            millis = Math.max(millis, run.attempt == null ? 0 : leftMillis / run.attempt.cores());
        }
        millis = Math.max(millis, workMillis / cores);
        return millis == 0 ? null : (long) Math.ceil(millis / 1_000);
    }
}
