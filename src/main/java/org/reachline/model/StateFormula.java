package org.reachline.model;

import java.util.List;

/** A CTL formula over a model's states, in its fewest operators. Paths may end in any state at rest. */
public sealed interface StateFormula {
    /** Returns the formula that every state satisfies. */
    static StateFormula truth() {
        return new And(List.of());
    }

    static StateFormula not(StateFormula operand) {
        return operand instanceof Not(StateFormula inner) ? inner : new Not(operand);
    }

    static StateFormula or(List<StateFormula> operands) {
        return not(new And(operands.stream().map(StateFormula::not).toList()));
    }

    static StateFormula allNext(StateFormula operand) {
        return not(new ExistsNext(not(operand)));
    }

    static StateFormula existsFinally(StateFormula operand) {
        return new ExistsUntil(truth(), operand);
    }

    static StateFormula allFinally(StateFormula operand) {
        return new AllUntil(truth(), operand);
    }

    static StateFormula existsGlobally(StateFormula operand) {
        return not(allFinally(not(operand)));
    }

    static StateFormula allGlobally(StateFormula operand) {
        return not(existsFinally(not(operand)));
    }

    /** Returns the same formula for a model that has only these configurations, in this order. */
    default StateFormula select(List<Integer> configurations) {
        return switch (this) {
            case Marking marking ->
                new Marking(configurations.stream().map(marking.formulas()::get).toList());
            case Fires fires ->
                new Fires(configurations.stream().map(fires.transitions()::get).toList());
            case Deadlock _ -> this;
            case Not not -> new Not(not.operand().select(configurations));
            case And and ->
                new And(and.operands().stream()
                        .map(operand -> operand.select(configurations))
                        .toList());
            case ExistsNext next -> new ExistsNext(next.operand().select(configurations));
            case ExistsUntil until ->
                new ExistsUntil(
                        until.through().select(configurations), until.goal().select(configurations));
            case AllUntil until ->
                new AllUntil(
                        until.through().select(configurations), until.goal().select(configurations));
        };
    }

    /** The marking satisfies the formula of the state's configuration. There is one for each configuration. */
    record Marking(List<Formula> formulas) implements StateFormula {}

    /** An edge from the state fires one of some transitions, which are listed for each configuration. */
    record Fires(List<List<Integer>> transitions) implements StateFormula {}

    /** No edge leaves the state. */
    record Deadlock() implements StateFormula {}

    record Not(StateFormula operand) implements StateFormula {}

    record And(List<StateFormula> operands) implements StateFormula {}

    /** {@code EX operand}. */
    record ExistsNext(StateFormula operand) implements StateFormula {}

    /** {@code E[through U goal]}. */
    record ExistsUntil(StateFormula through, StateFormula goal) implements StateFormula {}

    /** {@code A[through U goal]}. */
    record AllUntil(StateFormula through, StateFormula goal) implements StateFormula {}
}
