package org.reachline.schedule;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToIntFunction;

/**
 * Gives out the cores that admission has left, one at a time to the task that would end last. So all end together,
 * on the smallest groups that allow it, and small groups waste least.
 *
 * <p>First each owner is brought up to a third of an equal share, so that one giant cannot hold everybody else to one
 * core. Speculative tasks get only what needed ones cannot use.
 */
final class Widening {
    private static final int GUARANTEE_DIVISOR = 3;

    private record Candidate(Grant grant, double millis) {}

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

    private void fill(List<Grant> grants, ToIntFunction<Grant> mostCores) {
        Queue<Candidate> lastToEnd = new PriorityQueue<>(Comparator.comparingDouble(candidate -> -candidate.millis()));
        grants.forEach(grant -> offer(lastToEnd, grant, mostCores));
        for (; freeCores > 0 && !lastToEnd.isEmpty(); freeCores--) {
            Grant grant = lastToEnd.remove().grant();
            grant.cores++;
            offer(lastToEnd, grant, mostCores);
        }
    }

    private void offer(Queue<Candidate> queue, Grant grant, ToIntFunction<Grant> mostCores) {
        if (grant.cores < mostCores.applyAsInt(grant)) {
            double millis = grant.millisOn(grant.cores);
            if (millis > capacity.moveMillis()) {
                queue.add(new Candidate(grant, millis));
            }
        }
    }
}
