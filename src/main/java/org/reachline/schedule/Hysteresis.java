package org.reachline.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Turns the ideal sizes of groups into the changes that are worth making, since a task stands still while its group
 * changes. A group grows only if that gains more time than it costs, and shrinks only when its cores are wanted.
 */
final class Hysteresis {
    /** A group keeps its size for this many moves' time, unless a task cannot do without its cores. */
    private static final int STEADY_MOVES = 4;

    /** A move must gain this many times what it costs. */
    private static final int GAIN_MOVES = 2;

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

    /** Cores that are not worth a move to the group that they are due to go to any other that they help. */
    static void settle(List<Grant> admitted, Capacity capacity) {
        Hysteresis hysteresis = new Hysteresis(admitted, capacity);
        hysteresis.shrinkUntilFree(hysteresis.donors, 0);
        hysteresis.targets.stream().filter(target -> target.surplus() < 0).forEach(hysteresis::growToTarget);
        hysteresis.targets.forEach(target -> hysteresis.grow(target.grant, target.grant.usefulCores, List.of()));
    }

    /** A donor gives way only if the two are further from their targets than two steps of growth. */
    private void growToTarget(Target receiver) {
        List<Target> willing = donors.stream()
                .filter(donor ->
                        donor.surplus() > 0 && mayMove(donor.grant, receiver.cores >= 2 * receiver.grant.cores))
                .filter(donor -> !donor.grant.demand.needed()
                        || donor.ratio() >= Grant.LEAST_GROWTH * Grant.LEAST_GROWTH * receiver.ratio())
                .toList();
        grow(receiver.grant, receiver.cores, willing);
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
        double after = grant.millisOn(cores);
        return movesAnyway(grant)
                ? before > capacity.moveMillis()
                : before >= Grant.LEAST_GROWTH * after && before - after > GAIN_MOVES * grant.moveMillis;
    }

    /** A receiver that would double loses more by waiting than by another move, so only the last one has to be over. */
    private boolean mayMove(Grant grant, boolean doubles) {
        long restMillis = grant.demand.steadyMillis();
        return movesAnyway(grant)
                || restMillis >= STEADY_MOVES * grant.moveMillis
                || (doubles && restMillis >= grant.moveMillis + capacity.moveMillis());
    }

    private static boolean movesAnyway(Grant grant) {
        return grant.cores != grant.demand.heldCores();
    }
}
