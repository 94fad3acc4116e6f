package org.reachline.cluster.schedule;

import com.google.common.math.LongMath;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.reachline.check.report.Wording;
import org.reachline.cluster.JobActivity;

/** Keeps the {@link JobAccount} of each job that has started, and says in words what a job waits for. */
final class JobAccounting {

    /** A longer gap between two looks means that the leader stood still. */
    private static final long LONGEST_GAP_MILLIS = 5_000;

    private final Fleet fleet;
    private final Drivers drivers;
    private final Runs runs;
    private final Attempts attempts;
    private long reviewedAtMillis;

    JobAccounting(Fleet fleet, Drivers drivers, Runs runs, Attempts attempts, long nowMillis) {
        this.fleet = fleet;
        this.drivers = drivers;
        this.runs = runs;
        this.attempts = attempts;
        reviewedAtMillis = nowMillis;
    }

    /** Takes an attempt's latest progress. */
    void charge(Attempt attempt, long nowMillis) {
        AwaitedTask task = attempt.run.task;
        RunMeter.Reading reading = attempt.run.meter.read(attempt.progress, attempt.cores(), nowMillis);
        task.payer().account.charge(reading.cpuMillis());
        task.spend(reading.cpuMillis());
        if (attempt.unheard) {
            task.payer().account.inherit(attempt.progress.cpuMillis());
        }
        if (reading.advanced()) {
            task.waiters.forEach(job -> job.account.noteAdvance());
        }
    }

    /** Takes in the passing of time. */
    void review(long nowMillis) {
        long millis = Math.min(LONGEST_GAP_MILLIS, nowMillis - reviewedAtMillis);
        reviewedAtMillis = nowMillis;
        Set<ScheduledJob> working = new LinkedHashSet<>();
        attempts.all().forEach(attempt -> working.addAll(attempt.run.task.waiters));
        boolean hasNodes = !fleet.usable(nowMillis).isEmpty();
        drivers.all().stream()
                .filter(job -> job.drives > 0)
                .forEach(job -> job.account.spend(
                        occupationOf(job, working.contains(job)),
                        millis,
                        hasNodes,
                        () -> lacksOnlyCores(job, nowMillis)));
        for (Attempt attempt : attempts.all()) {
            AwaitedTask task = attempt.run.task;
            if (task.confirmed) {
                task.waiters.forEach(job -> job.account.noteTask(job.subjectOf(task), nowMillis - task.begunAtMillis));
            }
        }
        working.stream().filter(ScheduledJob::driverLacksCost).forEach(ScheduledJob::tellCost);
        drivers.all().stream().filter(job -> job.drives > 0).forEach(drivers::keepCost);
    }

    JobActivity activityOf(ScheduledJob job, long nowMillis) {
        List<AwaitedTask> needed =
                job.awaited.stream().filter(task -> task.confirmed).toList();
        long searchedStates = 0;
        long savedStates = 0;
        for (AwaitedTask task : job.awaited) {
            long saved = Math.max(0, runs.savedStates(task.name()));
            savedStates = LongMath.saturatedAdd(savedStates, saved);
            searchedStates = LongMath.saturatedAdd(
                    searchedStates, Math.max(saved, task.progress().states()));
        }
        return new JobActivity(
                waitOf(job, needed, nowMillis),
                needed.size(),
                job.endedTasks,
                searchedStates,
                savedStates,
                job.account.stalledSeconds());
    }

    private static JobAccount.Occupation occupationOf(ScheduledJob job, boolean working) {
        if (working) {
            return JobAccount.Occupation.WORKING;
        } else if (!job.awaited.isEmpty()) {
            return JobAccount.Occupation.AWAITING_CORES;
        }
        return job.driver == null ? JobAccount.Occupation.AWAITING_DRIVER : JobAccount.Occupation.DRIVING;
    }

    /** Of its tasks, a job is taken to wait for the one that has had the most processor time, and that runs if any does. */
    private String waitOf(ScheduledJob job, List<AwaitedTask> needed, long nowMillis) {
        Run run = (needed.isEmpty() ? job.awaited : needed)
                .stream()
                        .flatMap(task -> task.runs().stream())
                        .filter(one -> one.attempt != null || one.isDue())
                        .max(Comparator.<Run, Boolean>comparing(one -> one.attempt != null)
                                .thenComparingLong(one -> one.history.progress().cpuMillis()))
                        .orElse(null);
        if (run == null) {
            return job.driver == null
                    ? "a node to read its model"
                    : job.driver.peer().name() + (job.endedTasks == 0 ? " to read its model" : " to join its answers");
        }
        String subject = job.subjectOf(run.task);
        if (run.attempt != null) {
            return "%s, %s on %s"
                    .formatted(
                            subject, run.attempt.progress.phase().word(), Wording.count(run.attempt.cores(), "core"));
        }
        return obstacleTo(run, fleet.usable(nowMillis), nowMillis)
                        .orElse(run.hasLackedMemory() ? "memory for" : "cores for")
                + " " + subject;
    }

    private boolean lacksOnlyCores(ScheduledJob job, long nowMillis) {
        List<WorkerHost> usable = fleet.usable(nowMillis);
        return runs.those(job.awaited, Run::isDue).stream()
                .anyMatch(run -> obstacleTo(run, usable, nowMillis).isEmpty());
    }

    /** Returns what a run lacks, if that is more than its turn. */
    private Optional<String> obstacleTo(Run run, List<WorkerHost> usable, long nowMillis) {
        if (run.retries.pausing(nowMillis)) {
            return Optional.of("another try at");
        } else if (run.allowedAmong(usable, fleet, nowMillis).isEmpty()) {
            return Optional.of("a node that may run");
        } else if (!run.retries.mayRetry(usable.size(), run.awaitsNodes(fleet, nowMillis), nowMillis)) {
            return Optional.of("the memory of lost nodes, for");
        }
        return Optional.empty();
    }
}
