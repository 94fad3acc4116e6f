package org.reachline.property;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.model.StateFormula;

/** Makes the set of each operation once, and releases all that it has made when it is closed. */
final class SetAlgebra implements AutoCloseable {
    final ReachableSets sets;

    private final Map<SetOperation, Integer> made = new HashMap<>();
    private final Map<List<?>, OptionalInt> stranded = new HashMap<>();
    private final Set<Integer> live = new HashSet<>();
    private final IntSupplier numbers;
    private final @Nullable HomeStates homes;

    /** {@code numbers} gives positive numbers, each once. */
    SetAlgebra(ReachableSets sets, IntSupplier numbers) {
        this(sets, numbers, null);
    }

    SetAlgebra(ReachableSets sets, IntSupplier numbers, @Nullable HomeStates homes) {
        this.homes = homes;
        this.sets = sets;
        this.numbers = numbers;
    }

    boolean isEmpty(int set) {
        return sets.isEmpty(set);
    }

    boolean meet(int left, int right) {
        return !sets.isEmpty(intersection(left, right));
    }

    int where(StateFormula.Marking marking) {
        return of(new SetOperation.Marking(marking.formulas()));
    }

    int firing(StateFormula.Fires steps) {
        return of(new SetOperation.Fires(steps.transitions()));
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

    int predecessors(int targets, MoveFilter moves) {
        return of(new SetOperation.Predecessors(targets, moves));
    }

    int somePath(int through, int goal, MoveFilter moves) {
        return homes != null && through == ReachableSets.ALL && moves.equals(MoveFilter.ALL)
                ? homes.leadingTo(goal, this)
                : of(new SetOperation.SomePath(through, goal, moves));
    }

    /** See {@link HomeStates#allLeaveThrough}. */
    boolean allLeaveThrough(StateFormula.Marking goal) {
        return homes != null && homes.allLeaveThrough(where(goal));
    }

    /** Returns false if it cannot tell. */
    boolean surelyLead(int starts, StateFormula through, StateFormula goal, MoveFilter moves) {
        return someStranded(starts, through, goal, moves).stream().anyMatch(sets::isEmpty);
    }

    /** See {@link ForwardSets#tryStranded}. Other sets and other formulas give nothing. */
    OptionalInt someStranded(int starts, StateFormula through, StateFormula goal, MoveFilter moves) {
        PathQuestion question = PathQuestion.of(through, goal, moves).orElse(null);
        if (!(sets instanceof ForwardSets forward) || question == null) {
            return OptionalInt.empty();
        }
        return stranded.computeIfAbsent(List.of(starts, question), _ -> {
            int set = numbers.getAsInt();
            return forward.tryStranded(set, starts, question) && live.add(set)
                    ? OptionalInt.of(set)
                    : OptionalInt.empty();
        });
    }

    int everyPath(int through, int goal, MoveFilter moves) {
        return of(new SetOperation.EveryPath(through, goal, moves));
    }

    /** See {@link ExploredSets#computeCone}. Other sets give all states. */
    int cone(int from, @Nullable MoveFilter first, int through, MoveFilter moves) {
        return sets instanceof ExploredSets explored
                ? define(set -> explored.computeCone(set, from, first, through, moves))
                : ReachableSets.ALL;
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
        return new SetAlgebra(sets, numbers, homes);
    }

    /** Returns a set of its own that is equal to one of another algebra. */
    int copy(int set) {
        return define(copy -> sets.compute(copy, new SetOperation.Union(set, set)));
    }

    @Override
    public void close() {
        live.forEach(sets::release);
        live.clear();
    }
}
