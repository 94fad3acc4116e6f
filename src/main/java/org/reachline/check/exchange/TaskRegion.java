package org.reachline.check.exchange;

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
        return opening(
                model,
                exits.stream()
                        .filter(exit -> targets.test(model.switches().get(exit).target()))
                        .toList());
    }

    StateFormula opening(Model model, List<Integer> some) {
        return Folding.marking(configurations.stream()
                .<Formula>map(source -> new Formula.Or(some.stream()
                        .map(model.switches()::get)
                        .filter(exit -> exit.source() == source)
                        .map(Switch::guard)
                        .toList()))
                .toList());
    }
}
