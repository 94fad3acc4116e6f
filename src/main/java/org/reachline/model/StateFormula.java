package org.reachline.model;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.platform.memory.JobBudget;

/** A CTL formula over a model's states, in its fewest operators. Paths may end in any state at rest. */
public sealed interface StateFormula {
    /** Returns the formula that every state satisfies. */
    static StateFormula truth() {
        return new And(List.of());
    }

    /** Returns the formula that holds in those of so many configurations that a test accepts. */
    static Marking in(int configurations, IntPredicate accepted) {
        return new Marking(IntStream.range(0, configurations)
                .mapToObj(index -> accepted.test(index) ? Formula.always() : new Formula.Not(Formula.always()))
                .toList());
    }

    /** Returns the formula that holds where a switch is open whose index a test accepts. */
    static Marking opening(Model model, IntPredicate switches) {
        return new Marking(model.switchesBySource().stream()
                .<Formula>map(indexes -> new Formula.Or(indexes.stream()
                        .filter(switches::test)
                        .map(index -> model.switches().get(index).guard())
                        .toList()))
                .toList());
    }

    static StateFormula not(StateFormula operand) {
        return switch (operand) {
            case FiresUnless _ -> throw new IllegalArgumentException("a response with an excuse is no set of states");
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
        checkArgument(
                operands.stream().noneMatch(FiresUnless.class::isInstance),
                "a response with an excuse is no set of states");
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

    /** Returns this formula and all those inside it. */
    default Stream<StateFormula> parts() {
        Stream<StateFormula> operands = switch (this) {
            case Marking _, Fires _, Deadlock _ -> Stream.of();
            case FiresUnless either -> Stream.of(either.steps(), either.excuse());
            case Not not -> Stream.of(not.operand());
            case And and -> and.operands().stream();
            case ExistsNext next -> Stream.of(next.operand());
            case ExistsUntil until -> Stream.of(until.through(), until.goal());
            case AllUntil until -> Stream.of(until.through(), until.goal());
        };
        return Stream.concat(Stream.of(this), operands.flatMap(StateFormula::parts));
    }

    /** Returns the same formula for a model that has only these configurations, in this order. */
    default StateFormula select(List<Integer> configurations) {
        JobBudget.spend(configurations.size());
        return switch (this) {
            case Marking marking ->
                new Marking(configurations.stream().map(marking.formulas()::get).toList());
            case Fires fires -> fires.select(configurations);
            case FiresUnless either ->
                new FiresUnless(either.steps().select(configurations), (Marking)
                        either.excuse().select(configurations));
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
    record Fires(List<List<Integer>> transitions) implements StateFormula {
        /** Returns the transitions of a model that pass a test. */
        public static Fires where(Model model, Predicate<Transition> test) {
            return new Fires(model.configurations().stream()
                    .map(net -> IntStream.range(0, net.transitions().size())
                            .filter(index -> test.test(net.transitions().get(index)))
                            .boxed()
                            .toList())
                    .toList());
        }

        /** Takes at least one. */
        public static Fires anyOf(List<Fires> some) {
            return new Fires(IntStream.range(0, some.getFirst().transitions.size())
                    .mapToObj(index -> some.stream()
                            .flatMap(steps -> steps.transitions.get(index).stream())
                            .distinct()
                            .sorted()
                            .toList())
                    .toList());
        }

        public boolean isEmpty() {
            return transitions.stream().allMatch(List::isEmpty);
        }

        /** Whether a move in a configuration is a step with one of the transitions. */
        public boolean isFiredBy(int configuration, Move move) {
            return move instanceof Move.Fire step
                    && !Collections.disjoint(step.transitions(), transitions.get(configuration));
        }

        /** Keeps the transitions of the configurations that a test accepts. */
        public Fires onlyIn(IntPredicate configurations) {
            if (IntStream.range(0, transitions.size())
                    .allMatch(index -> transitions.get(index).isEmpty() || configurations.test(index))) {
                return this;
            }
            return new Fires(IntStream.range(0, transitions.size())
                    .mapToObj(index -> configurations.test(index) ? transitions.get(index) : List.<Integer>of())
                    .toList());
        }

        @Override
        public Fires select(List<Integer> configurations) {
            return new Fires(configurations.stream().map(transitions::get).toList());
        }
    }

    /**
     * The response of {@code leads to STEP unless STATE}, and never a part of another formula. The wait ends with one of the steps,
     * or in a state with the excuse. A judge that knows only {@link Fires} and {@link Marking} must leave such a claim to another.
     */
    record FiresUnless(Fires steps, Marking excuse) implements StateFormula {
        /** Returns the formula of the states that have the excuse, or in which one of the steps can fire. */
        public StateFormula asStates() {
            return or(List.of(excuse, steps));
        }
    }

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
