package org.reachline.cluster.policy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Gives out the cores that admission has left, one at a time to where it is likeliest to shorten the night: to a task
 * that would end late, and that gains from it. So tasks that gain alike end together, on the smallest groups that allow it.
 *
 * <p>First each owner is brought up to a third of an equal share, so that one giant cannot hold everybody else to one
 * core. Speculative tasks get only what needed ones cannot use.
 */
final class Widening {
    private static final int GUARANTEE_DIVISOR = 3;

    /**
     * The sum of the tasks' times to this power is made least. That is nearly to serve the last to end, but allows that
     * forecasts err: one that would end in half the time is served first if its time falls by 16 times as large a part.
     */
    private static final int LATENESS_POWER = 4;

    /** The night ends with its last task, so the gain of the one that would be last counts this many times. */
    private static final int WEIGHT_OF_LAST = 2;

    /** A task that can use one core more than these. */
    private record Candidate(Grant grant, int cores, double millis, double gain) {}

    private final Capacity capacity;
    private int freeCores;

    private Widening(Capacity capacity, int freeCores) {
        this.capacity = capacity;
        this.freeCores = freeCores;
    }

    static void share(List<Grant> admitted, Capacity capacity) {
        Widening widening = new Widening(capacity, capacity.cores() - Grant.coresOf(admitted));
        List<Grant> needed =
                admitted.stream().filter(grant -> grant.demand.needed()).toList();
        Multiset<String> tasks = HashMultiset.create();
        needed.forEach(grant -> tasks.add(grant.demand.owner()));
        int guaranteed = capacity.cores()
                / GUARANTEE_DIVISOR
                / Math.max(1, tasks.elementSet().size());
        widening.fill(needed, grant -> Math.min(grant.usefulCores, guaranteed / tasks.count(grant.demand.owner())));
        widening.fill(needed, grant -> grant.usefulCores);
        widening.fill(admitted, grant -> grant.usefulCores);
    }

    /** Gives some more cores to those of some tasks that gain most, and returns how many none of them can use. */
    static int spread(List<Grant> grants, int cores, Capacity capacity) {
        Widening widening = new Widening(capacity, cores);
        widening.fill(grants, grant -> grant.usefulCores);
        return widening.freeCores;
    }

    private void fill(List<Grant> grants, ToIntFunction<Grant> mostCores) {
        Queue<Candidate> bestFirst = new PriorityQueue<>(Comparator.comparingDouble(candidate -> -candidate.gain));
        Queue<Candidate> latestFirst = new PriorityQueue<>(Comparator.comparingDouble(candidate -> -candidate.millis));
        Consumer<Grant> offer =
                grant -> candidate(grant, mostCores.applyAsInt(grant)).ifPresent(candidate -> {
                    bestFirst.add(candidate);
                    latestFirst.add(candidate);
                });
        grants.forEach(offer);
        for (; freeCores > 0 && !bestFirst.isEmpty(); freeCores--) {
            Candidate best = bestFirst.element();
            Candidate last = latestFirst.element();
            Grant grant = WEIGHT_OF_LAST * last.gain > best.gain ? last.grant : best.grant;
            grant.cores++;
            dropServed(bestFirst);
            dropServed(latestFirst);
            offer.accept(grant);
        }
    }

    private static void dropServed(Queue<Candidate> queue) {
        while (!queue.isEmpty() && queue.element().cores < queue.element().grant.cores) {
            queue.remove();
        }
    }

    private Optional<Candidate> candidate(Grant grant, int mostCores) {
        double millis = grant.millisOn(grant.cores);
        if (grant.cores >= mostCores || millis <= capacity.moveMillis()) {
            return Optional.empty();
        }
        double gain = Math.pow(millis, LATENESS_POWER) - Math.pow(grant.millisOn(grant.cores + 1), LATENESS_POWER);
        return Optional.of(new Candidate(grant, grant.cores, millis, gain));
    }
}
