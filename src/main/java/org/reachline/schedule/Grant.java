package org.reachline.schedule;

import java.util.Collection;
import org.reachline.task.Progress;

/** A demand during one allocation, with the cores that it has been given so far. */
final class Grant {
    /** A move holds up the whole group, so a group grows by this factor at least. */
    static final double LEAST_GROWTH = 1.25;

    /** A turn is long against the time in which each core saves and loads its states. */
    private static final long LEAST_TURN_MILLIS = 3_000;

    private static final int TRANSFERS_PER_TURN = 5;

    final Demand demand;
    final double remainingMillis;
    final int leastCores;
    final int usefulCores;

    /** For how long it stands still when its group changes. */
    final long moveMillis;

    /** For how long it runs before it may be suspended. */
    final long turnMillis;

    /** Whether it needs most of the cores for their memory. */
    final boolean bulky;

    int cores;

    Grant(Demand demand, Capacity capacity) {
        this.demand = demand;
        int held = demand.heldCores();
        int forMemory = demand.coresForMemory(capacity);
        long transferMillis = Capacity.transferMillis(demand.progress().memoryBytes() / Math.max(forMemory, held));
        moveMillis = capacity.moveMillis() + transferMillis;
        turnMillis = LEAST_TURN_MILLIS + TRANSFERS_PER_TURN * transferMillis;
        leastCores = Math.min(capacity.cores(), leastCores(forMemory, held));
        usefulCores = Math.clamp(demand.progress().usefulCores(), 1, capacity.cores());
        remainingMillis = demand.remainingMillis(usefulCores);
        bulky = forMemory > Math.max(1, capacity.cores() / 2);
    }

    /** A group that grows for its memory gets room for more. One that is nearly full, or still moving, does not shrink. */
    private int leastCores(int forMemory, int held) {
        if (held == 0 || forMemory == 1) {
            return forMemory;
        } else if (forMemory > held) {
            return Math.max(forMemory, (int) Math.ceil(LEAST_GROWTH * held));
        }
        return demand.steadyMillis() < moveMillis ? held : Math.min(held, (int) Math.ceil(LEAST_GROWTH * forMemory));
    }

    static int coresOf(Collection<Grant> grants) {
        return grants.stream().mapToInt(grant -> grant.cores).sum();
    }

    /** Returns the time until it ends on a group of this size. What a group wastes shows in the time that it reports. */
    double millisOn(int group) {
        return remainingMillis / Math.clamp(group, 1, usefulCores);
    }

    /** Only a search has checkpoints. To stop any other phase would throw its work away. */
    boolean searching() {
        return demand.running() && demand.progress().phase() == Progress.Phase.SEARCHING;
    }

    boolean suspendable() {
        return searching() && demand.stateMillis() >= turnMillis;
    }
}
