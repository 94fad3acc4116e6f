package org.reachline.cli.output;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.OwnerNames;

/**
 * What some jobs have cost, and why the last of them ended when it did. Its JSON form is documented.
 *
 * @param unfinished how many of the jobs have not ended. They count with what they have cost so far.
 * @param unmeasured how many have no known cost, since they never started or a release before 0.7.0 ended them
 * @param seconds from the first submission to the last ending, or until now
 * @param medianSeconds from a job's submission to its ending
 * @param memoryRestarts those of the {@code restarts} that were for lack of memory
 * @param criticalPath null if no job has a known cost
 */
public record NightReport(
        int jobs,
        int unfinished,
        int unmeasured,
        long firstSubmittedMillis,
        double seconds,
        double medianSeconds,
        double cpuSeconds,
        double savedCpuSeconds,
        int restarts,
        int memoryRestarts,
        @Nullable CriticalPath criticalPath,
        List<Share> owners,
        List<Share> lines,
        List<Share> costliestJobs) {
    /** That of a cluster without jobs. */
    public static final NightReport NONE =
            new NightReport(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, null, List.of(), List.of(), List.of());

    private static final int COSTLIEST_JOBS = 10;

    /** What the jobs of one owner or line have cost, or one job. */
    public record Share(String name, int jobs, double cpuSeconds, double savedCpuSeconds) {}

    /**
     * Where the time of the job that ended last went. The five times before {@code longestTask} add up to the night's.
     *
     * @param drivingSeconds the rest, in which its model was read, its answers were joined, or it had lost its driver or the leader
     */
    public record CriticalPath(
            String job,
            String model,
            String owner,
            double submittedAfterSeconds,
            double queuedSeconds,
            double waitingSeconds,
            double workingSeconds,
            double drivingSeconds,
            String longestTask,
            double longestTaskSeconds,
            double cpuSeconds,
            int restarts) {}

    /** Takes at least one job. */
    public static NightReport of(List<JobSummary> jobs, long nowMillis) {
        ToLongFunction<JobSummary> end =
                job -> job.endedMillis() == 0 ? Math.max(nowMillis, job.submittedMillis()) : job.endedMillis();
        long firstMillis =
                jobs.stream().mapToLong(JobSummary::submittedMillis).min().orElseThrow();
        List<JobSummary> measured =
                jobs.stream().filter(job -> job.cost() != null).toList();
        Share all = share("", jobs);
        return new NightReport(
                jobs.size(),
                (int) jobs.stream().filter(job -> job.endedMillis() == 0).count(),
                jobs.size() - measured.size(),
                firstMillis,
                seconds(jobs.stream().mapToLong(end).max().orElseThrow() - firstMillis),
                seconds(jobs.stream()
                        .mapToLong(job -> end.applyAsLong(job) - job.submittedMillis())
                        .sorted()
                        .toArray()[jobs.size() / 2]),
                all.cpuSeconds(),
                all.savedCpuSeconds(),
                measured.stream().mapToInt(job -> costOf(job).restarts()).sum(),
                measured.stream().mapToInt(job -> costOf(job).memoryRestarts()).sum(),
                measured.stream()
                        .max(Comparator.comparingLong(end)
                                .thenComparingLong(job -> costOf(job).longestTaskMillis()))
                        .map(last -> pathOf(last, firstMillis, end.applyAsLong(last)))
                        .orElse(null),
                costliestFirst(jobs.stream()
                                .collect(Collectors.groupingBy(job -> OwnerNames.comparable(job.owner())))
                                .values()
                                .stream()
                                .map(owned -> share(owned.getFirst().owner(), owned)))
                        .toList(),
                costliestFirst(ProductionLines.of(jobs).stream().map(line -> share(ProductionLines.nameOf(line), line)))
                        .toList(),
                costliestFirst(measured.stream().map(job -> share(job.job() + " " + job.model(), List.of(job))))
                        .limit(COSTLIEST_JOBS)
                        .toList());
    }

    private static CriticalPath pathOf(JobSummary job, long firstMillis, long endMillis) {
        JobCost cost = costOf(job);
        long startMillis = Math.max(job.submittedMillis(), cost.startedMillis());
        return new CriticalPath(
                job.job(),
                job.model(),
                job.owner(),
                seconds(job.submittedMillis() - firstMillis),
                seconds(startMillis - job.submittedMillis()),
                seconds(cost.waitingMillis()),
                seconds(cost.workingMillis()),
                seconds(endMillis - startMillis - cost.waitingMillis() - cost.workingMillis()),
                cost.longestTask(),
                seconds(cost.longestTaskMillis()),
                seconds(cost.cpuMillis()),
                cost.restarts());
    }

    private static Share share(String name, List<JobSummary> jobs) {
        return new Share(
                name,
                jobs.size(),
                seconds(jobs.stream().mapToLong(job -> costOf(job).cpuMillis()).sum()),
                seconds(jobs.stream()
                        .mapToLong(job -> costOf(job).savedCpuMillis())
                        .sum()));
    }

    private static Stream<Share> costliestFirst(Stream<Share> shares) {
        return shares.sorted(
                Comparator.comparingDouble(Share::cpuSeconds).reversed().thenComparing(Share::name));
    }

    private static JobCost costOf(JobSummary job) {
        return Objects.requireNonNullElse(job.cost(), JobCost.startedAt(0));
    }

    private static double seconds(long millis) {
        return Math.max(0, millis) / 1000.0;
    }
}
