package org.reachline.model.language.text;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.model.language.syntax.Member;

/** The numbers of an instance and of those inside it, by which a switch compares two instances of one module. Immutable. */
final class InstanceNumbers {
    /** All but the bounds of intervals and of properties. */
    private final List<Long> numbers = new ArrayList<>();

    /** The bounds of the arcs that take from each place, by its position in the instance. */
    private final ListMultimap<Integer, Integer> intervals = ArrayListMultimap.create();

    InstanceNumbers(InstanceScope instance) {
        instance.forEach(scope -> {
            add(scope);
            for (Member.Transition transition : scope.block.transitions.values()) {
                for (Member.Arc arc : transition.takes()) {
                    List<Integer> bounds = intervals.get(scope.place(arc.place()) - instance.firstPlace);
                    bounds.add(scope.value(arc.earliest()));
                    Stream.ofNullable(arc.latest()).map(scope::value).forEach(bounds::add);
                }
            }
        });
    }

    boolean differsOnlyInIntervals(InstanceNumbers other) {
        return numbers.equals(other.numbers);
    }

    boolean hasSameIntervals(InstanceNumbers other) {
        return intervals.equals(other.intervals);
    }

    /** Takes a place's position in the instance. */
    boolean hasSameIntervalsAt(int place, InstanceNumbers other) {
        return intervals.get(place).equals(other.intervals.get(place));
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
