package org.reachline.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Turns the ideal sizes of groups into the changes that are worth making, since a task stands still while its group
 * changes. A group grows only if that gains more time than it costs, and shrinks only when its cores are wanted.
 */
final class Hysteresis {
    /** A group keeps its size for this many moves' time, unless a task cannot start without its cores. */
    private static final int STEADY_MOVES = 4;

    /** A move must gain twice what it costs. */
    private static final int GAIN_MOVES = 2;

    /** A task grows only if it ends this much sooner. */
    private static final double LEAST_SPEED_UP = 1.08;

    /** A task takes cores from another only if it would end this many times later than that one will without them. */
    private static final double LEAST_IMBALANCE = 1.3;

    /** A move for an overdue task is judged as if this many times the guess were left: to wait costs more than to err. */
    private static final int OVERDUE_FACTOR = 4;

    /** A task, and the cores that it would have if moves were free. */
    private record Target(Grant grant, int cores) {
        int surplus() {
            return grant.cores - cores;
        }
    }

    private final Capacity capacity;
    private final List<Target> donors = new ArrayList<>();
    private final List<Target> receivers = new ArrayList<>();
    private int freeCores;

    private Hysteresis(List<Grant> admitted, Capacity capacity) {
        this.capacity = capacity;
        for (Grant grant : admitted) {
            Target target = new Target(grant, grant.cores);
            grant.cores = Math.max(grant.demand.heldCores(), Math.min(grant.leastCores, target.cores()));
            if (target.surplus() != 0) {
                (target.surplus() > 0 ? donors : receivers).add(target);
            }
        }
        donors.sort(Comparator.comparingInt(donor -> -donor.surplus()));
        receivers.sort(Comparator.comparingDouble(receiver -> -receiver.grant().millisOn(receiver.grant().cores)));
        freeCores = capacity.cores() - Grant.coresOf(admitted);
    }

    static void settle(List<Grant> admitted, Capacity capacity) {
        Hysteresis hysteresis = new Hysteresis(admitted, capacity);
        hysteresis.shrinkUntilFree(hysteresis.donors, 0);
        hysteresis.receivers.forEach(hysteresis::grow);
        hysteresis.lendLeftovers(admitted);
    }

    /** A few cores that are not worth a move to the large group that they are due to may still double a small one. That is done on less evidence than other moves, since the cores would otherwise be idle. */
    private void lendLeftovers(List<Grant> admitted) {
        List<Grant> lastToEndFirst = admitted.stream()
                .filter(grant ->
                        grant.cores >= grant.demand.heldCores() && grant.cores < grant.usefulCores && mayMove(grant))
                .sorted(Comparator.<Grant, Boolean>comparing(grant -> !grant.demand.needed())
                        .thenComparingDouble(grant -> -grant.millisOn(grant.cores)))
                .toList();
        for (Grant grant : lastToEndFirst) {
            int more = Math.min(freeCores, grant.usefulCores - grant.cores);
            if (more >= grant.cores
                    && (grant.demand.overdue() || grant.millisOn(grant.cores) > GAIN_MOVES * capacity.moveMillis())) {
                grant.cores += more;
                freeCores -= more;
            }
        }
    }

    private void grow(Target receiver) {
        Grant grant = receiver.grant();
        if (!mayMove(grant)) {
            return;
        }
        double millis = grant.millisOn(grant.cores);
        List<Target> willing = donors.stream()
                .filter(donor -> donor.surplus() > 0 && mayMove(donor.grant()) && givesWay(donor, grant, millis))
                .toList();
        int available = freeCores + willing.stream().mapToInt(Target::surplus).sum();
        int more = Math.min(-receiver.surplus(), available);
        if (more > 0 && (movesAnyway(grant) || pays(grant, grant.cores + more))) {
            shrinkUntilFree(willing, more);
            grant.cores += more;
            freeCores -= more;
        }
    }

    private void shrinkUntilFree(List<Target> candidates, int cores) {
        for (Target donor : candidates) {
            if (freeCores < cores) {
                freeCores += donor.surplus();
                donor.grant().cores = donor.cores();
            }
        }
    }

    private static boolean givesWay(Target donor, Grant receiver, double receiverMillis) {
        Grant grant = donor.grant();
        return grant.cores > grant.usefulCores
                || !grant.demand.needed()
                || 2 * receiver.cores <= donor.cores()
                || receiverMillis > LEAST_IMBALANCE * grant.millisOn(donor.cores());
    }

    private boolean pays(Grant grant, int cores) {
        double before = grant.millisOn(grant.cores);
        double after = grant.millisOn(cores);
        int factor = grant.demand.overdue() ? OVERDUE_FACTOR : 1;
        return before >= LEAST_SPEED_UP * after && factor * (before - after) > GAIN_MOVES * capacity.moveMillis();
    }

    private boolean mayMove(Grant grant) {
        return movesAnyway(grant) || grant.demand.steadyMillis() >= STEADY_MOVES * capacity.moveMillis();
    }

    private static boolean movesAnyway(Grant grant) {
        return grant.cores != grant.demand.heldCores();
    }
}
