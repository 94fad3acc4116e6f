package org.reachline.schedule;

import java.util.Collection;
import org.reachline.task.Progress;

/** A demand during one allocation, with the cores that it has been given so far. */
final class Grant {
    /** A group grows once its members' memory is this full, which leaves time for the move. */
    private static final double MEMORY_FILL = 0.7;

    /** n cores are n^0.65 times as fast as one if the task can use 64 or fewer, and n^0.85 from 256 on. */
    private static final double NARROW_EXPONENT = 0.65;

    private static final double WIDE_EXPONENT = 0.85;
    private static final int NARROW_CORES = 64;
    private static final int WIDE_CORES = 256;

    /** A task runs for this long before it may be suspended, and longer the more each core has to save and load. */
    private static final long LEAST_TURN_MILLIS = 3_000;

    private static final long BYTES_PER_TURN_MILLI = 20_000;

    final Demand demand;
    final double remainingMillis;
    final int leastCores;
    final int usefulCores;
    private final double exponent;
    int cores;

    Grant(Demand demand, Capacity capacity) {
        this.demand = demand;
        remainingMillis = demand.remainingMillis();
        long forMemory = (long) Math.ceil(demand.progress().memoryBytes() / (MEMORY_FILL * capacity.bytesPerCore()));
        leastCores = Math.clamp(Math.max(forMemory, demand.leastCores()), 1, capacity.cores());
        usefulCores = Math.max(1, demand.progress().usefulCores());
        double width = Math.clamp((usefulCores - NARROW_CORES) / (double) (WIDE_CORES - NARROW_CORES), 0, 1);
        exponent = NARROW_EXPONENT + width * (WIDE_EXPONENT - NARROW_EXPONENT);
    }

    static int coresOf(Collection<Grant> grants) {
        return grants.stream().mapToInt(grant -> grant.cores).sum();
    }

    /** Returns the time until it ends on a group of this size. */
    double millisOn(int group) {
        return group <= 1 ? remainingMillis : remainingMillis / Math.pow(Math.min(group, usefulCores), exponent);
    }

    /** Returns the cores that it needs on average to end in this time: less than one if it has time to spare. */
    double coresToEndIn(double millis) {
        double speed = remainingMillis / millis;
        return speed <= 1 ? speed : Math.min(usefulCores, Math.pow(speed, 1 / exponent));
    }

    /** Only a search has checkpoints. To stop any other phase would throw its work away. */
    boolean suspendable() {
        Progress progress = demand.progress();
        return demand.running()
                && progress.phase() == Progress.Phase.SEARCHING
                && demand.stateMillis()
                        >= LEAST_TURN_MILLIS + progress.memoryBytes() / demand.heldCores() / BYTES_PER_TURN_MILLI;
    }
}
