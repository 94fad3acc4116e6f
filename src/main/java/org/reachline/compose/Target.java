package org.reachline.compose;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.reachline.compose.diagram.Relation;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.task.Goal;

/** A goal, and the way to select the moments that meet it from a set. */
record Target(Goal goal, IntUnaryOperator select) {
    /** Returns all goals of a configuration, reachable or not. */
    static List<Target> all(SymbolicTask task, Mode mode) {
        List<Target> targets = new ArrayList<>();
        targets.add(new Target(new Goal(Goal.Kind.DEADLOCK, mode.index(), 0), moments -> dead(task, mode, moments)));
        List<Invariant> invariants = mode.configuration().invariants();
        for (int index = 0; index < invariants.size(); index++) {
            Relation broken =
                    mode.filters().of(new Formula.Not(invariants.get(index).formula()));
            targets.add(new Target(
                    new Goal(Goal.Kind.INVARIANT, mode.index(), index), moments -> task.images.image(moments, broken)));
        }
        for (Passage passage : task.leaving(mode)) {
            if (passage.carry().isEmpty()) {
                targets.add(new Target(
                        new Goal(Goal.Kind.EXIT, mode.index(), passage.index()),
                        moments -> task.images.image(moments, passage.guard())));
            }
        }
        return targets;
    }

    private static int dead(SymbolicTask task, Mode mode, int moments) {
        int dead = task.stuck(mode, moments);
        for (Passage passage : task.leaving(mode)) {
            dead = task.forest.difference(dead, task.images.image(dead, passage.guard()));
        }
        return dead;
    }
}
