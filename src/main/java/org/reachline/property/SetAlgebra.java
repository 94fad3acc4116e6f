package org.reachline.property;

import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.reachline.model.StateFormula;

/** Gives formulas their sets, each once, and releases all that it has made when it is closed. */
final class SetAlgebra implements AutoCloseable {
    private final ReachableSets sets;
    private final Map<SetOperation, Integer> made = new HashMap<>();
    private final Set<Integer> live = new HashSet<>();
    private final IdentityHashMap<StateFormula, Integer> satisfying = new IdentityHashMap<>();
    private final IntSupplier numbers;

    /** {@code numbers} gives positive numbers, each once. */
    SetAlgebra(ReachableSets sets, IntSupplier numbers) {
        this.sets = sets;
        this.numbers = numbers;
    }

    int satisfying(StateFormula formula) {
        Integer known = satisfying.get(formula);
        if (known == null) {
            known = evaluate(formula);
            satisfying.put(formula, known);
        }
        return known;
    }

    private int evaluate(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking marking -> of(new SetOperation.Marking(marking.formulas()));
            case StateFormula.Fires fires -> of(new SetOperation.Fires(fires.transitions()));
            case StateFormula.Deadlock _ -> complement(of(new SetOperation.Predecessors(ReachableSets.ALL)));
            case StateFormula.Not not -> complement(satisfying(not.operand()));
            case StateFormula.And and -> {
                int common = ReachableSets.ALL;
                for (StateFormula operand : and.operands()) {
                    common = operand instanceof StateFormula.Not(StateFormula excluded)
                            ? difference(common, satisfying(excluded))
                            : intersection(common, satisfying(operand));
                }
                yield common;
            }
            case StateFormula.ExistsNext next -> of(new SetOperation.Predecessors(satisfying(next.operand())));
            case StateFormula.ExistsUntil until -> somePath(satisfying(until.through()), satisfying(until.goal()));
            case StateFormula.AllUntil until -> everyPath(satisfying(until.through()), satisfying(until.goal()));
        };
    }

    int atRest() {
        return of(new SetOperation.AtRest());
    }

    int complement(int set) {
        return difference(ReachableSets.ALL, set);
    }

    int difference(int left, int right) {
        return of(new SetOperation.Difference(left, right));
    }

    int intersection(int left, int right) {
        if (left == ReachableSets.ALL || right == ReachableSets.ALL) {
            return Math.max(left, right);
        }
        return of(new SetOperation.Intersection(left, right));
    }

    int union(int left, int right) {
        return of(new SetOperation.Union(left, right));
    }

    int somePath(int through, int goal) {
        return of(new SetOperation.SomePath(through, goal));
    }

    /** A path may end in a state at rest, so the goal need not come from there. */
    int everyPath(int through, int goal) {
        return of(new SetOperation.EveryPath(difference(through, atRest()), goal));
    }

    int of(SetOperation operation) {
        return made.computeIfAbsent(operation, _ -> define(set -> sets.compute(set, operation)));
    }

    /** Returns the number of a new set, which {@code compute} makes. */
    int define(IntConsumer compute) {
        int set = numbers.getAsInt();
        compute.accept(set);
        live.add(set);
        return set;
    }

    /** Returns an algebra for sets that are needed only for a while. */
    SetAlgebra scratch() {
        return new SetAlgebra(sets, numbers);
    }

    @Override
    public void close() {
        live.forEach(sets::release);
        live.clear();
    }
}
