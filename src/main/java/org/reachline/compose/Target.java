package org.reachline.compose;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.task.Goal;

/** A goal, and the way to select the moments that meet it from a set. */
record Target(Goal goal, IntUnaryOperator select) {
    /** An invariant's filter has a relation for each level above its places. They are kept only if they are this few. */
    private static final long MOST_KEPT_RELATIONS = 200_000;

    /** Returns all goals of a configuration that moments can tell, reachable or not. */
    static List<Target> all(SymbolicTask task, SymbolicConfiguration mode) {
        List<Target> targets = new ArrayList<>();
        if (!mode.canMissSteps()) {
            targets.add(new Target(
                    new Goal(Goal.Kind.DEADLOCK, mode.index(), 0),
                    moments -> task.withoutSwitches(mode, task.stuck(mode, moments))));
        }
        List<Invariant> invariants = mode.configuration().invariants();
        boolean keepsFilters = (long) invariants.size() * mode.layout().levels().size() <= MOST_KEPT_RELATIONS;
        for (int index = 0; index < invariants.size(); index++) {
            Formula broken = new Formula.Not(invariants.get(index).formula());
            targets.add(new Target(
                    new Goal(Goal.Kind.INVARIANT, mode.index(), index),
                    moments -> keepsFilters
                            ? task.images.image(moments, mode.filters().of(broken))
                            : task.filterOnce(mode, moments, broken)));
        }
        for (SymbolicSwitch passage : task.leaving(mode)) {
            if (passage.carry().isEmpty()) {
                targets.add(new Target(
                        new Goal(Goal.Kind.EXIT, mode.index(), passage.index()),
                        moments -> task.images.image(moments, passage.guard())));
            }
        }
        return targets;
    }
}
