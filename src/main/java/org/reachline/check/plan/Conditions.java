package org.reachline.check.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.task.Goal;

/**
 * What a task asks of one configuration's markings.
 *
 * @param goals where each violation and each exit is met
 * @param exits the guards of the switches that leave the task
 * @param anyExit whether one of those is open
 * @param anyExitToMovement whether one is open that leads to where the line can move
 * @param anySwitch whether any switch is open, also within the task
 */
record Conditions(
        Map<Goal, Formula> goals,
        List<Formula> exits,
        Formula anyExit,
        Formula anyExitToMovement,
        Formula anySwitch,
        Formula anyUrgentSwitch) {
    /** Every formula is passed through {@code rewrite}. */
    static Conditions of(Model model, int configuration, List<Integer> switches, UnaryOperator<Formula> rewrite) {
        Map<Goal, Formula> goals = new LinkedHashMap<>();
        List<Invariant> invariants = model.configurations().get(configuration).invariants();
        for (int index = 0; index < invariants.size(); index++) {
            goals.put(
                    new Goal(Goal.Kind.INVARIANT, configuration, index),
                    rewrite.apply(new Formula.Not(invariants.get(index).formula())));
        }
        List<Formula> exits = new ArrayList<>();
        List<Formula> toMovement = new ArrayList<>();
        List<Formula> all = new ArrayList<>();
        List<Formula> urgent = new ArrayList<>();
        for (int index : switches) {
            Switch change = model.switches().get(index);
            Formula guard = rewrite.apply(change.guard());
            all.add(guard);
            if (change.target() == Switch.OUTSIDE) {
                goals.put(new Goal(Goal.Kind.EXIT, configuration, index), guard);
                exits.add(guard);
            }
            if (change.leadsToMovement()) {
                toMovement.add(guard);
            }
            if (change.urgent()) {
                urgent.add(guard);
            }
        }
        return new Conditions(goals, exits, any(exits), any(toMovement), any(all), any(urgent));
    }

    private static Formula any(List<Formula> operands) {
        return Renumbering.sorted(new Formula.Or(operands));
    }
}
