package org.reachline.cluster.policy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The order of waiting tasks. An engineer waits for a whole job, so the job with the least work left to start goes first, with its longest
 * task first. A job counts as longer for each other that its owner runs or has ahead of it, and as shorter the longer it has waited. So owners take
 * turns, and no task waits for ever.
 *
 * <p>Jobs that share a task share its work, and it has the place of the shortest of them.
 */
final class FairOrder {
    /** After this wait a job counts as half as long. */
    private static final double AGEING_MILLIS = 60_000;

    private static final Comparator<JobLoad> LIGHTEST_FIRST = Comparator.comparingDouble(job -> job.weight);

    /** One job during one ordering. */
    private static final class JobLoad {
        /** The waiting tasks that have its place. */
        final List<Grant> tasks = new ArrayList<>(1);

        /** At first its part of the work of its waiting tasks. */
        double weight;

        /** Whether a task that is charged to it has cores. */
        boolean running;
    }

    private final IdentityHashMap<Object, JobLoad> loads = new IdentityHashMap<>();

    private FairOrder() {}

    /** Returns those of the grants that have no cores, the first in turn first. */
    static List<Grant> ofWaiting(List<Grant> grants) {
        return new FairOrder().order(grants);
    }

    private List<Grant> order(List<Grant> grants) {
        Multiset<String> ahead = HashMultiset.create();
        List<Grant> waiting = new ArrayList<>();
        for (Grant grant : grants) {
            Collection<?> jobs = jobsOf(grant);
            if (grant.cores == 0) {
                waiting.add(grant);
                jobs.forEach(job -> loadOf(job).weight += agedMillis(grant) / jobs.size());
            } else {
                JobLoad payer = loadOf(jobs.iterator().next());
                ahead.add(grant.demand.owner(), payer.running ? 0 : 1);
                payer.running = true;
            }
        }
        List<JobLoad> queue = new ArrayList<>();
        for (Grant grant : waiting) {
            JobLoad job = lightestOf(jobsOf(grant));
            if (job.tasks.isEmpty()) {
                queue.add(job);
            }
            job.tasks.add(grant);
        }
        queue.sort(LIGHTEST_FIRST);
        for (JobLoad job : queue) {
            int others = ahead.add(job.tasks.getFirst().demand.owner(), job.running ? 0 : 1) - (job.running ? 1 : 0);
            job.weight *= 1 + Math.max(0, others);
            job.tasks.sort(Comparator.comparingDouble(grant -> -grant.remainingMillis));
        }
        queue.sort(LIGHTEST_FIRST);
        List<Grant> ordered = new ArrayList<>(waiting.size());
        queue.forEach(job -> ordered.addAll(job.tasks));
        return ordered;
    }

    private JobLoad lightestOf(Collection<?> jobs) {
        JobLoad lightest = loadOf(jobs.iterator().next());
        for (Object job : jobs) {
            JobLoad load = loadOf(job);
            lightest = load.weight < lightest.weight ? load : lightest;
        }
        return lightest;
    }

    private JobLoad loadOf(Object job) {
        return loads.computeIfAbsent(job, _ -> new JobLoad());
    }

    private static Collection<?> jobsOf(Grant grant) {
        return grant.demand.jobs().isEmpty() ? List.of(grant) : grant.demand.jobs();
    }

    private static double agedMillis(Grant grant) {
        return grant.remainingMillis / (1 + grant.demand.stateMillis() / AGEING_MILLIS);
    }
}
