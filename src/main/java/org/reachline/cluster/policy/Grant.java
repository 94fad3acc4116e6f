package org.reachline.cluster.policy;

import java.util.Collection;
import org.reachline.model.task.Progress;

/** A demand during one allocation, with the cores that it has been given so far. */
final class Grant {
    /** A group that grows for its memory grows by this factor at least. */
    static final double MEMORY_MARGIN = 1.25;

    /** The new owners of states repeat about this part of the work that led to them, since memos do not move. */
    private static final double REPEATED_PART = 0.1;

    /** A turn is long against the time in which each core saves and loads its states. */
    private static final long LEAST_TURN_MILLIS = 3_000;

    private static final int TRANSFERS_PER_TURN = 5;

    private static final double PART_AT_STAKE_IF_PARKED = 0.25;

    final Demand demand;
    final double remainingMillis;
    final int leastCores;
    final int usefulCores;

    /** For how long it stands still when its group changes, at most. */
    final long moveMillis;

    /** The part of that in which a member hands over all its states. */
    private final long transferMillis;

    /** For how long it runs before it may be suspended, unless its {@link TaskTurn} is longer. */
    final long turnMillis;

    /** Whether it needs most of the cores for their memory. */
    final boolean bulky;

    int cores;

    Grant(Demand demand, Capacity capacity) {
        this.demand = demand;
        int held = demand.heldCores();
        int forMemory = demand.coresForMemory(capacity);
        transferMillis = Capacity.transferMillis(demand.progress().memoryBytes() / Math.max(forMemory, held));
        moveMillis = capacity.moveMillis() + transferMillis;
        turnMillis = LEAST_TURN_MILLIS + TRANSFERS_PER_TURN * transferMillis;
        leastCores = Math.min(capacity.cores(), leastCores(forMemory, held));
        int width = Math.clamp(demand.progress().usefulCores(), 1, capacity.cores());
        usefulCores = Math.min(width, demand.outlook().speedUp().mostOwners());
        remainingMillis = demand.outlook().remainingMillis(demand.progress().phase(), width);
        bulky = forMemory > Math.max(1, capacity.cores() / 2);
    }

    /** A group that grows for its memory gets room for more. One that is nearly full, or still moving, does not shrink. */
    private int leastCores(int forMemory, int held) {
        if (held == 0 || forMemory == 1) {
            return forMemory;
        } else if (forMemory > held) {
            return Math.max(forMemory, (int) Math.ceil(MEMORY_MARGIN * held));
        }
        return demand.steadyMillis() < moveMillis ? held : Math.min(held, (int) Math.ceil(MEMORY_MARGIN * forMemory));
    }

    static int coresOf(Collection<Grant> grants) {
        return grants.stream().mapToInt(grant -> grant.cores).sum();
    }

    /** Returns the time until it ends on a group of this size. */
    double millisOn(int group) {
        return remainingMillis / speedOn(group);
    }

    /** Returns the time that it loses by a move from the cores that it holds. */
    double costOfMoveTo(int group) {
        int held = demand.heldCores();
        double movedPart = 1 - (double) Math.min(held, group) / Math.max(held, group);
        double repeatedMillis = REPEATED_PART * demand.outlook().doneMillis() / speedOn(group);
        return (double) (moveMillis - transferMillis) + movedPart * (transferMillis + repeatedMillis);
    }

    private double speedOn(int group) {
        return demand.outlook().speedUp().on(Math.clamp(group, 1, usefulCores));
    }

    /** Only a search can be saved at any moment. To stop any other phase may throw some work away. */
    boolean searching() {
        return demand.running() && demand.progress().phase() == Progress.Phase.SEARCHING;
    }

    boolean suspendable() {
        return searching() && demand.turn().over(demand.stateMillis(), turnMillis);
    }

    /** Whether it may be stopped now for a good reason, whatever it is doing. */
    boolean hasHadItsTurn() {
        return demand.running()
                && switch (demand.progress().phase()) {
                    case PREPARING, RESTORING -> false;
                    case SEARCHING -> suspendable();
                    case DECIDING, COMPOSING, COUNTING, JUDGING, TRACING ->
                        demand.turn().overWithoutSearch(demand.stateMillis(), turnMillis);
                };
    }

    /** Returns what it may lose by being stopped. A proof or a composition is mostly parked, while the work after a search goes back to the last checkpoint. */
    double millisAtStake() {
        return switch (demand.progress().phase()) {
            case PREPARING, RESTORING, SEARCHING -> 0;
            case DECIDING, COMPOSING -> PART_AT_STAKE_IF_PARKED * demand.stateMillis();
            case COUNTING, JUDGING, TRACING -> (double) demand.stateMillis();
        };
    }

    boolean hasOwnerOf(Grant other) {
        return demand.owner().equals(other.demand.owner());
    }

    /** Whether it has worked in vain for far longer than another task of its owner. */
    boolean isStalerThan(Grant other) {
        return demand.staleness() > other.demand.staleness() && hasOwnerOf(other);
    }
}
