package org.reachline.cluster.policy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Turns the ideal sizes of groups into the changes that are worth making, since a task stands still while its group
 * changes. A group grows only if that is likely to gain more time than it costs, and shrinks only when its cores are wanted.
 */
final class Hysteresis {
    /** A group keeps its size for this many moves' time, unless a task cannot do without its cores. */
    private static final int STEADY_MOVES = 4;

    /** And for this many, not counting the time of its states on the wire, if a group would double. */
    private static final int LEAST_STEADY_MOVES = 2;

    /** A move holds up the whole group, so a group grows by this factor at least. */
    private static final double LEAST_GROWTH = 1.5;

    /** This is enough if the group then has all that it can use, since no better chance will follow. */
    private static final double LEAST_GROWTH_TO_FULL = 1.25;

    /** A group gives cores to another if it has this many times as large a part of its target. */
    private static final int LEAST_IMBALANCE = 4;

    /** Two groups exchange their sizes only if the one that grows has this many times as much work left. */
    private static final double LEAST_LEAD_TO_TRADE = 2;

    /** A move must gain this many times what it costs. */
    private static final int GAIN_MOVES = 2;

    /** This is enough if idle cores double the group. A task may take far longer than is forecast, while the cost is known. */
    private static final double GAIN_MOVES_IF_IDLE = 1.0 / 3;

    /** A task, and the cores that it would have if moves were free. */
    private record Target(Grant grant, int cores) {
        int surplus() {
            return grant.cores - cores;
        }

        /** Returns how many times its target it has. */
        double ratio() {
            return (double) grant.cores / cores;
        }
    }

    private final Capacity capacity;
    private final List<Target> targets = new ArrayList<>();
    private final List<Target> donors;
    private int freeCores;

    private Hysteresis(List<Grant> admitted, Capacity capacity) {
        this.capacity = capacity;
        for (Grant grant : admitted) {
            targets.add(new Target(grant, grant.cores));
            grant.cores = Math.max(grant.demand.heldCores(), Math.min(grant.leastCores, grant.cores));
        }
        targets.sort(Comparator.<Target, Boolean>comparing(target -> !target.grant.demand.needed())
                .thenComparingDouble(target -> -target.grant.millisOn(target.grant.cores)));
        donors = targets.stream()
                .filter(target -> target.surplus() > 0)
                .sorted(Comparator.comparingDouble(donor -> (double) donor.grant.moveMillis / donor.surplus()))
                .toList();
        freeCores = capacity.cores() - Grant.coresOf(admitted);
    }

    static void settle(List<Grant> admitted, Capacity capacity) {
        Hysteresis hysteresis = new Hysteresis(admitted, capacity);
        hysteresis.shrinkUntilFree(hysteresis.donors, 0);
        admitted.forEach(hysteresis::restore);
        hysteresis.targets.stream().filter(target -> target.surplus() < 0).forEach(hysteresis::growToTarget);
        hysteresis.spreadFreeCores();
    }

    /**
     * Cores that are not worth a move to the group that they are due to go to any other that they help. But donors first keep what was not
     * needed. Else a donor's surplus would make the next group a donor, and be passed round for ever.
     */
    private void spreadFreeCores() {
        List<Grant> latestFirst = targets.stream().map(Target::grant).toList();

        List<Grant> shrinking = latestFirst.stream()
                .filter(grant -> grant.demand.needed() && grant.cores < grant.demand.heldCores())
                .toList();
        freeCores = Widening.spread(shrinking, freeCores, capacity);
        latestFirst.forEach(grant -> grow(grant, grant.usefulCores, List.of()));
    }

    /** A group that a fault has ended forms again, as far as its cores are still free. */
    private void restore(Grant grant) {
        int more = Math.max(0, Math.min(grant.demand.lostCores() - grant.cores, freeCores));
        grant.cores += more;
        freeCores -= more;
    }

    /** A donor gives way only if the two are far from their targets, since both must move. */
    private void growToTarget(Target receiver) {
        List<Target> willing = donors.stream()
                .filter(donor ->
                        donor.surplus() > 0 && mayMove(donor.grant, receiver.cores >= 2 * receiver.grant.cores))
                .filter(donor -> !donor.grant.demand.needed() || donor.ratio() >= LEAST_IMBALANCE * receiver.ratio())
                .filter(donor -> !onlyTradePlaces(donor, receiver))
                .toList();
        grow(receiver.grant, receiver.cores, willing);
    }

    /**
     * Whether the donor would then end about as late as the receiver does now. A search without a forecast is judged by its work so far, and so
     * seems the shorter for having moved. Like searches would else pass a spare core round for ever.
     */
    private static boolean onlyTradePlaces(Target donor, Target receiver) {
        return donor.grant.demand.needed()
                && donor.grant.searching()
                && donor.grant.demand.outlook().expectedMillis() == 0
                && donor.cores == receiver.grant.cores
                && donor.grant.cores == receiver.cores
                && receiver.grant.remainingMillis < LEAST_LEAD_TO_TRADE * donor.grant.remainingMillis;
    }

    private void grow(Grant grant, int mostCores, List<Target> willing) {
        int available = freeCores + willing.stream().mapToInt(Target::surplus).sum();
        int more = Math.min(mostCores - grant.cores, available);
        if (more > 0
                && grant.cores >= grant.demand.heldCores()
                && mayMove(grant, more >= grant.cores)
                && pays(grant, grant.cores + more)) {
            shrinkUntilFree(willing, more);
            grant.cores += more;
            freeCores -= more;
        }
    }

    private void shrinkUntilFree(List<Target> candidates, int cores) {
        for (Target donor : candidates) {
            if (freeCores < cores) {
                freeCores += donor.surplus();
                donor.grant.cores = donor.cores;
            }
        }
    }

    private boolean pays(Grant grant, int cores) {
        double before = grant.millisOn(grant.cores);
        if (movesAnyway(grant)) {
            return before > capacity.moveMillis();
        }
        boolean doublesFreely = cores >= 2 * grant.cores && cores - grant.cores <= freeCores;
        return cores
                        >= (cores < grant.demand.progress().usefulCores() ? LEAST_GROWTH : LEAST_GROWTH_TO_FULL)
                                * grant.cores
                && before - grant.millisOn(cores)
                        > (doublesFreely ? GAIN_MOVES_IF_IDLE : GAIN_MOVES) * grant.costOfMoveTo(cores);
    }

    /** A receiver that would double loses more by waiting than by another move. */
    private boolean mayMove(Grant grant, boolean doubles) {
        long restMillis = grant.demand.steadyMillis();
        return movesAnyway(grant)
                || restMillis >= STEADY_MOVES * grant.moveMillis
                || (doubles && restMillis >= LEAST_STEADY_MOVES * capacity.moveMillis());
    }

    private static boolean movesAnyway(Grant grant) {
        return grant.cores != grant.demand.heldCores();
    }
}
