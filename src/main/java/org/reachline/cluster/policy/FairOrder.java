package org.reachline.cluster.policy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * The order of waiting tasks. An engineer waits for a whole job, so of each owner's jobs the one with the least work left to start goes first, with
 * its longest task first. Between owners the shorter task goes first, where a task counts as longer for each that its owner runs or has ahead of it.
 * All count as shorter the longer they have waited. So owners take turns, and no task waits for ever.
 *
 * <p>Before all that, an owner's tasks go by their {@link Demand#staleness}.
 *
 * <p>Jobs that share a task share its work, and it has the place of the shortest of them.
 */
final class FairOrder {
    /** After this wait a task counts as half as long. */
    private static final double AGEING_MILLIS = 60_000;

    private static final Comparator<JobLoad> LIGHTEST_FIRST = Comparator.comparingDouble(job -> job.weight);

    /** One job during one ordering. */
    private static final class JobLoad {
        /** The waiting tasks that have its place. */
        final List<Grant> tasks = new ArrayList<>(1);

        /** Its part of the work of its waiting tasks. */
        double weight;
    }

    private record Ranked(Grant grant, double weight) {}

    private final IdentityHashMap<Object, JobLoad> loads = new IdentityHashMap<>();

    private FairOrder() {}

    /** Returns those of the grants that have no cores, the first in turn first. */
    static List<Grant> ofWaiting(List<Grant> grants) {
        Multiset<String> ahead = HashMultiset.create();
        List<Grant> waiting = new ArrayList<>();
        for (Grant grant : grants) {
            if (grant.cores > 0) {
                ahead.add(grant.demand.owner());
            } else {
                waiting.add(grant);
            }
        }
        // An owner's weights never fall, so that its tasks keep their order.
        Map<String, Double> heaviest = new HashMap<>();
        List<Ranked> ranked = new ArrayList<>(waiting.size());
        List<Grant> inOrder = new FairOrder().shortestJobFirst(waiting);
        inOrder.sort(Comparator.comparingInt(grant -> grant.demand.staleness()));
        for (Grant grant : inOrder) {
            String owner = grant.demand.owner();
            double weight = agedMillis(grant) * (1 + ahead.add(owner, 1));
            ranked.add(new Ranked(grant, heaviest.merge(owner, weight, Math::max)));
        }
        ranked.sort(Comparator.comparingDouble(Ranked::weight));
        return ranked.stream().map(Ranked::grant).toList();
    }

    private List<Grant> shortestJobFirst(List<Grant> waiting) {
        for (Grant grant : waiting) {
            Collection<?> jobs = jobsOf(grant);
            jobs.forEach(job -> loadOf(job).weight += agedMillis(grant) / jobs.size());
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
        List<Grant> ordered = new ArrayList<>(waiting.size());
        for (JobLoad job : queue) {
            job.tasks.sort(Comparator.comparingDouble(grant -> -grant.remainingMillis));
            ordered.addAll(job.tasks);
        }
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
