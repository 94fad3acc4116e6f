package org.reachline.cluster.schedule;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.policy.Allocator;
import org.reachline.cluster.policy.Demand;

/** Sums up the unfinished work for operators: the cores that it could use, and when it should end. No decision rests on it. */
final class BacklogForecast {
    /** The pace is that of so many jobs. */
    private static final int PACING_JOBS = 100;

    /** A job is unlike those once it has cost so many times as much as any of them. */
    private static final int LIKE_COST = 2;

    private record Mark(long atMillis, long cpuMillis) {}

    private final Fleet fleet;
    private final Drivers drivers;
    private final Runs runs;

    /** When the cluster last began to have work, and then when each job ended, as far as they set the pace. */
    private final Queue<Mark> marks = EvictingQueue.create(PACING_JOBS + 1);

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
            marks.clear();
            marks.add(new Mark(nowMillis, 0));
        }
    }

    void noteEnding(ScheduledJob job, long nowMillis) {
        marks.add(new Mark(nowMillis, job.account.cost().cpuMillis()));
    }

    /**
     * Returns the longest of three times: that of all open jobs at the latest pace, that of the known tasks on all cores, and that of the
     * longest task on the cores that it has. Is null without jobs, and while nothing tells how long one of them will take: the time that it
     * has had does not.
     */
    @Nullable
    Long secondsLeft(long nowMillis) {
        int cores = WorkerHost.coresOf(fleet.usable(nowMillis));
        if (drivers.all().isEmpty() || cores == 0) {
            return null;
        }
        long pacedMillis =
                LIKE_COST * marks.stream().mapToLong(Mark::cpuMillis).max().orElse(0);
        if (!drivers.all().stream().allMatch(job -> isForeseen(job, pacedMillis))) {
            return null;
        }
        int ended = marks.size() - 1;
        double millis = ended <= 0
                ? 0
                : (double) (nowMillis - marks.element().atMillis())
                        * drivers.all().size()
                        / ended;
        double workMillis = 0;
        for (Run run : runs.due()) {
            double leftMillis = run.task.confirmed ? millisLeft(run) : 0;
            workMillis += leftMillis;
            millis = Math.max(millis, run.attempt == null ? 0 : leftMillis / run.attempt.cores());
        }
        millis = Math.max(millis, workMillis / cores);
        return millis == 0 ? null : (long) Math.ceil(millis / 1_000);
    }

    /** Whether a job advances, and is still like those that set the pace or within the estimates of all its tasks. */
    private static boolean isForeseen(ScheduledJob job, long pacedMillis) {
        List<Run> needed = job.awaited.stream()
                .filter(task -> task.confirmed)
                .flatMap(task -> task.runs().stream())
                .filter(Run::isDue)
                .toList();
        boolean estimated = !needed.isEmpty() && needed.stream().allMatch(run -> millisLeft(run) > 0);
        return job.account.stalledSeconds() == 0
                && (estimated || job.account.cost().cpuMillis() < pacedMillis);
    }

    /** Is 0 for a run that has no estimate, or has outlasted it. */
    private static long millisLeft(Run run) {
        return Math.max(0, run.estimate().cpuMillis() - run.history.progress().cpuMillis());
    }
}
