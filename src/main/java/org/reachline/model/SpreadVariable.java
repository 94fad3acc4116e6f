package org.reachline.model;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * A controller's integer that no place can count, since it can be negative or large. It has a place for each value, such as
 * {@code x=-1}. These follow an empty place {@code x}, by which formulas name it.
 *
 * @param place the index of the empty place
 * @param values those of the places that follow it
 */
public record SpreadVariable(int place, List<Long> values) {
    /** A variable with a value beyond this has no empty place, so that no sum overflows. */
    public static final long GREATEST = 1L << 40;

    /** Takes the names of the places from one on. It has no values if that is an ordinary place. */
    public static SpreadVariable at(int place, List<String> names) {
        String prefix = names.getFirst() + "=";
        return new SpreadVariable(
                place,
                names.subList(1, names.size()).stream()
                        .takeWhile(name -> name.startsWith(prefix))
                        .map(name ->
                                Longs.tryParse(name.substring(prefix.length()).replace("ms", "")))
                        .takeWhile(Objects::nonNull)
                        .toList());
    }

    public static SpreadVariable at(int place, Configuration net) {
        return at(
                place, Lists.transform(net.places().subList(place, net.places().size()), Place::name));
    }

    /** Returns a formula that means the same without the empty places of some variables. */
    public static Formula resolve(Formula.Comparison comparison, List<SpreadVariable> variables) {
        if (variables.isEmpty()) {
            return comparison.left().places().isEmpty()
                            && comparison.right().places().isEmpty()
                    ? truth(comparison.holds(new int[0]))
                    : comparison;
        }
        SpreadVariable variable = variables.getFirst();
        List<Formula> cases = new ArrayList<>();
        for (int index = 0; index < variable.values.size(); index++) {
            Formula rest = resolve(
                    variable.assigned(comparison, variable.values.get(index)), variables.subList(1, variables.size()));
            Formula has = new Formula.Comparison(
                    new Formula.Sum(List.of(variable.place + 1 + index), 0),
                    Formula.Relation.AT_LEAST,
                    new Formula.Sum(List.of(), 1));
            if (!rest.equals(truth(false))) {
                cases.add(rest.equals(truth(true)) ? has : new Formula.And(List.of(has, rest)));
            }
        }
        return cases.isEmpty() ? truth(false) : new Formula.Or(cases);
    }

    private static Formula truth(boolean value) {
        return value ? Formula.always() : new Formula.Not(Formula.always());
    }

    /** No sum may be negative, so the difference of the constants stands on one side. */
    private Formula.Comparison assigned(Formula.Comparison comparison, long value) {
        Formula.Sum left = comparison.left();
        Formula.Sum right = comparison.right();
        int uses = Collections.frequency(left.places(), place) - Collections.frequency(right.places(), place);
        long lead = left.constant() - right.constant() + uses * value;
        return new Formula.Comparison(
                new Formula.Sum(others(left), Math.max(lead, 0)),
                comparison.relation(),
                new Formula.Sum(others(right), Math.max(-lead, 0)));
    }

    private List<Integer> others(Formula.Sum sum) {
        return sum.places().stream().filter(other -> other != place).toList();
    }
}
