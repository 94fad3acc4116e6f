package org.reachline.cluster.policy;

import java.util.List;

/**
 * Shares cores among tasks so that all work ends as early as it can, and no short task waits for a long one. It is a
 * pure function, to be called on every event and several times a second.
 *
 * <ol>
 *   <li>{@link TaskAdmission} chooses the tasks that run, on the fewest cores that each can have.
 *   <li>{@link Widening} gives the other cores to those that would end late and gain from them, as far as they can use them.
 *   <li>{@link Hysteresis} leaves out the changes of group that cost more than they gain.
 * </ol>
 *
 * <p>A few short tasks may run beyond the cores that there are. They then share a core with another.
 */
public final class Allocator {
    /** No search has been shown to gain from more. */
    private static final int MOST_CORES_WANTED = 1_000;

    private Allocator() {}

    /**
     * Returns the cores of each demand, in their order. 0 tells a waiting task to wait on, and a running one to suspend.
     * Of demands that are otherwise equal, the earlier is served first.
     */
    public static int[] allocate(List<Demand> demands, Capacity capacity) {
        List<Grant> grants =
                demands.stream().map(demand -> new Grant(demand, capacity)).toList();
        TaskAdmission.admit(grants, capacity);
        List<Grant> admitted = grants.stream().filter(grant -> grant.cores > 0).toList();
        Widening.share(admitted, capacity);
        Hysteresis.settle(admitted, capacity);
        TaskAdmission.startOnIdleCores(grants, capacity);
        return grants.stream().mapToInt(grant -> grant.cores).toArray();
    }

    /** Returns how many cores a task could use now, for their speed or for their memory, if there were any number of them. */
    public static int coresWanted(Demand demand, long bytesPerCore) {
        Grant grant = new Grant(demand, new Capacity(MOST_CORES_WANTED, bytesPerCore, 1));
        return Math.max(grant.leastCores, grant.usefulCores);
    }
}
