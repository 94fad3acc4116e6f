package org.reachline.cluster.schedule;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Runs that wait for nodes, each under every job that waits for it.
 *
 * <p>The owner who holds the fewest cores goes first. Then confirmed runs go before speculative ones, the job that
 * holds the fewest cores before others, runs of unknown size before large ones and those before small ones, and old
 * jobs before new ones. A run must leave the queue before its size or confirmation changes.
 */
final class FairQueue {
    private static final Comparator<Run> WITHIN_JOB = Comparator.<Run, Boolean>comparing(run -> !run.confirmed)
            .thenComparing(run -> !run.novel())
            .thenComparingLong(run -> -run.size())
            .thenComparingLong(run -> run.sequence);

    private static final Comparator<Claim> BETWEEN_JOBS = Comparator.<Claim>comparingInt(
                    claim -> claim.job().owner.cores)
            .thenComparing(claim -> !claim.run().confirmed)
            .thenComparingInt(claim -> claim.job().cores)
            .thenComparingLong(claim -> -claim.run().size() / Run.STATES_FOR_ONE_CORE);

    /** A run, and the job whose turn it takes. */
    record Claim(Job job, Run run) {}

    private final Map<Job, TreeSet<Run>> byJob = new LinkedHashMap<>();
    private final Set<Run> runs = new HashSet<>();

    void add(Run run) {
        runs.add(run);
        run.waiters.forEach(job ->
                byJob.computeIfAbsent(job, _ -> new TreeSet<>(WITHIN_JOB)).add(run));
    }

    /** Tells whether the run was here. */
    boolean remove(Run run) {
        if (!runs.remove(run)) {
            return false;
        }
        for (Job job : run.waiters) {
            TreeSet<Run> ofJob = requireNonNull(byJob.get(job));
            ofJob.remove(run);
            if (ofJob.isEmpty()) {
                byJob.remove(job);
            }
        }
        return true;
    }

    /** Returns the next in turn. The queue must not be empty. */
    Claim first() {
        return claims().min(BETWEEN_JOBS.thenComparingLong(claim -> claim.job().sequence()))
                .orElseThrow();
    }

    /** Returns the next in turn among some jobs, but with new jobs before old ones. */
    Optional<Claim> newestOf(Predicate<Job> jobs) {
        return claims().filter(claim -> jobs.test(claim.job()))
                .min(BETWEEN_JOBS.thenComparingLong(claim -> -claim.job().sequence()));
    }

    int size() {
        return runs.size();
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    boolean hasJobOtherThan(Job job) {
        return byJob.size() > (byJob.containsKey(job) ? 1 : 0);
    }

    private Stream<Claim> claims() {
        return byJob.entrySet().stream()
                .map(entry -> new Claim(entry.getKey(), entry.getValue().first()));
    }
}
