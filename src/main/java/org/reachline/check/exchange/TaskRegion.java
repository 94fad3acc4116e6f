package org.reachline.check.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;

/**
 * The states of one task. Every switch into or out of it keeps nothing, so it leads to one state: an entry's declared marking.
 * Formulas about a region have an item for each of its configurations, in this order. Immutable.
 *
 * @param entries the configurations in which it is entered
 * @param configurations the model's index of each
 * @param switches the model's index of each switch from those
 * @param exits those of the switches that lead to another region
 */
public record TaskRegion(
        List<Integer> entries, List<Integer> configurations, List<Integer> switches, List<Integer> exits) {
    /** Returns the region of a model's whole graph. */
    static TaskRegion of(Model model) {
        return new TaskRegion(
                List.of(model.initial()),
                IntStream.range(0, model.configurations().size()).boxed().toList(),
                IntStream.range(0, model.switches().size()).boxed().toList(),
                List.of());
    }

    /** Returns the entries of other regions that its exits lead to. */
    List<Integer> targets(Model model) {
        return exits.stream()
                .map(exit -> model.switches().get(exit).target())
                .distinct()
                .toList();
    }

    /** Returns the formula of its states in which an exit is open whose target a test accepts. */
    StateFormula opening(Model model, IntPredicate targets) {
        List<Integer> accepted = new ArrayList<>();
        for (int exit : exits) {
            if (targets.test(model.switches().get(exit).target())) {
                accepted.add(exit);
            }
        }
        return opening(model, accepted);
    }

    /** Each property asks this several times for each region, mostly before it is compiled, so it does without streams. */
    StateFormula opening(Model model, List<Integer> some) {
        List<Formula> formulas = new ArrayList<>();
        for (int source : configurations) {
            List<Formula> guards = new ArrayList<>();
            for (int exit : some) {
                Switch change = model.switches().get(exit);
                if (change.source() == source) {
                    guards.add(change.guard());
                }
            }
            formulas.add(new Formula.Or(guards));
        }
        return Folding.marking(formulas);
    }
}
