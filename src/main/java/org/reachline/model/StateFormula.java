package org.reachline.model;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A CTL formula over a model's states, in its fewest operators. Paths may end in any state at rest. */
public sealed interface StateFormula {
    /** Returns the formula that every state satisfies. */
    static StateFormula truth() {
        return new And(List.of());
    }

    static StateFormula not(StateFormula operand) {
        return switch (operand) {
            case Not(StateFormula inner) -> inner;
            case Marking(List<Formula> formulas) ->
                new Marking(formulas.stream()
                        .map(formula ->
                                formula instanceof Formula.Not(Formula inner) ? inner : new Formula.Not(formula))
                        .toList());
            default -> new Not(operand);
        };
    }

    /** Joins the operands that speak only of the marking, since they need but one set between them. */
    static StateFormula and(List<StateFormula> operands) {
        List<Marking> markings = operands.stream()
                .filter(Marking.class::isInstance)
                .map(Marking.class::cast)
                .toList();
        List<StateFormula> parts = new ArrayList<>(operands);
        if (markings.size() > 1) {
            parts.removeIf(Marking.class::isInstance);
            parts.addFirst(new Marking(IntStream.range(
                            0, markings.getFirst().formulas().size())
                    .<Formula>mapToObj(configuration -> new Formula.And(markings.stream()
                            .map(marking -> marking.formulas().get(configuration))
                            .toList()))
                    .toList()));
        }
        return parts.size() == 1 ? parts.getFirst() : new And(List.copyOf(parts));
    }

    static StateFormula or(List<StateFormula> operands) {
        return not(and(operands.stream().map(StateFormula::not).toList()));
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
