package org.reachline.model.language.text;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.reachline.model.Formula;
import org.reachline.model.language.syntax.Member;

/**
 * Lists every number of an instance and of those inside it, except the bounds of intervals. Two instances of one module
 * have equal lists if their arguments change only intervals.
 */
final class UntimedNumbers {
    private final List<Long> numbers = new ArrayList<>();

    private UntimedNumbers() {}

    static List<Long> of(InstanceScope instance) {
        UntimedNumbers list = new UntimedNumbers();
        instance.forEach(list::add);
        return list.numbers;
    }

    private void add(InstanceScope scope) {
        scope.block.places.values().forEach(place -> numbers.add((long) scope.value(place.tokens())));
        for (Member.Transition transition : scope.block.transitions.values()) {
            Iterables.concat(transition.takes(), transition.puts())
                    .forEach(arc -> numbers.add((long) scope.value(arc.weight())));
            transition.guard().tests().forEach(test -> add(scope, test));
        }
        Iterables.filter(scope.block.outputs.values(), Member.ConditionOutput.class)
                .forEach(output -> output.value().tests().forEach(test -> add(scope, test)));
        for (Member.Invariant invariant : scope.block.invariants.values()) {
            // The numbers of an output are listed with its own instance.
            new Formulas(scope, (_, _) -> Formula.always())
                    .flatten(invariant.formula())
                    .comparisons()
                    .forEach(comparison -> {
                        numbers.add(comparison.left().constant());
                        numbers.add(comparison.right().constant());
                    });
        }
    }

    private void add(InstanceScope scope, Member.Test test) {
        if (test.threshold() != null) {
            numbers.add((long) scope.value(test.threshold()));
        }
    }
}
