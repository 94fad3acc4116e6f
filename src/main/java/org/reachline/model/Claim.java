package org.reachline.model;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** A question about the graph that is reachable from a model's initial state. */
public sealed interface Claim {
    ClaimScope scope();

    /** Whether it has a trigger or a premise, without which it holds in any case. */
    default boolean canBeVacuous() {
        return this instanceof LeadsTo
                || (this instanceof Holds holds && !holds.premise().equals(StateFormula.truth()));
    }

    /** Returns the same claim for a model that has only these configurations, in this order. */
    default Claim select(List<Integer> configurations) {
        return selectWith(configurations, formula -> formula.select(configurations));
    }

    /** Does the same for many claims. Those that share a formula, as the claims of a local property do, go on sharing it. */
    static List<Claim> selectAll(List<Claim> claims, List<Integer> configurations) {
        IdentityHashMap<StateFormula, StateFormula> selected = new IdentityHashMap<>();
        return claims.stream()
                .map(claim -> claim.selectWith(
                        configurations,
                        formula -> selected.computeIfAbsent(formula, _ -> formula.select(configurations))))
                .toList();
    }

    private Claim selectWith(List<Integer> configurations, UnaryOperator<StateFormula> selected) {
        ClaimScope scope = scope().select(configurations);
        return switch (this) {
            case Holds holds -> new Holds(selected.apply(holds.formula()), selected.apply(holds.premise()), scope);
            case LeadsTo leads ->
                new LeadsTo(
                        selected.apply(leads.trigger()),
                        selected.apply(leads.response()),
                        leads.least(),
                        leads.limit(),
                        scope);
            case Count count -> new Count(selected.apply(count.formula()), scope);
            case Free free -> new Free(free.fault(), selected.apply(free.among()), selected.apply(free.ends()));
            case Bound bound ->
                new Bound(configurations.stream().map(bound.sums()::get).toList());
        };
    }

    /**
     * The formula holds in the initial state. If it is local, it holds in each state in which its configuration is entered.
     *
     * @param premise the P of {@code AG (P implies Q)}, without which the claim is vacuous; for any other formula the truth
     */
    record Holds(StateFormula formula, StateFormula premise, ClaimScope scope) implements Claim {
        /** Holds in every model, so no task is asked. */
        public static final Holds ALWAYS = new Holds(StateFormula.truth());

        public Holds(StateFormula formula, ClaimScope scope) {
            this(formula, StateFormula.truth(), scope);
        }

        public Holds(StateFormula formula) {
            this(formula, ClaimScope.WHOLE_GRAPH);
        }
    }

    /**
     * After the trigger, the response comes on every path, after waits of at least {@code least} and at most {@code limit} in
     * all. A side that is a {@link StateFormula.Fires} stands for a step that fires it, and any other for a state. The
     * response may also be a {@link StateFormula.FiresUnless}, which has both.
     *
     * @param least is {@link #NO_LEAST} unless the trigger is a step, and the response has no excuse
     */
    record LeadsTo(StateFormula trigger, StateFormula response, long least, long limit, ClaimScope scope)
            implements Claim {
        public static final long NO_LEAST = -1;
        public static final long NO_LIMIT = Long.MAX_VALUE;

        public LeadsTo(StateFormula trigger, StateFormula response, long limit) {
            this(trigger, response, NO_LEAST, limit, ClaimScope.WHOLE_GRAPH);
        }

        /** Returns the steps that end a wait, if any do. */
        public Optional<StateFormula.Fires> endingSteps() {
            return switch (response) {
                case StateFormula.Fires steps -> Optional.of(steps);
                case StateFormula.FiresUnless either -> Optional.of(either.steps());
                default -> Optional.empty();
            };
        }

        /** Returns the formula of the states that end a wait, if any do. */
        public Optional<StateFormula> endingStates() {
            return switch (response) {
                case StateFormula.Fires _ -> Optional.empty();
                case StateFormula.FiresUnless either -> Optional.of(either.excuse());
                default -> Optional.of(response);
            };
        }
    }

    /** Asks how many states satisfy the formula, and for a path to one. It always holds. */
    record Count(StateFormula formula, ClaimScope scope) implements Claim {
        public Count(StateFormula formula) {
            this(formula, ClaimScope.WHOLE_GRAPH);
        }
    }

    /**
     * No state of some whole configurations has a built-in fault. The trace leads to one that has.
     *
     * @param ends the configurations whose deadlocks are planned
     */
    record Free(Fault fault, StateFormula among, StateFormula ends) implements Claim {
        @Override
        public ClaimScope scope() {
            return ClaimScope.WHOLE_GRAPH;
        }
    }

    /** What only the paths from a state can tell of it. */
    enum Fault {
        TIME_LOCK,
        /** Steps can repeat for ever through states in which no time can pass. The trace ends in such a loop. */
        ZERO_TIME_CYCLE,
        /** A standstill from which not every path leads to a planned end. No switch of the task leads outside. */
        STANDSTILL
    }

    /** Asks for the largest value of a sum, which is given for each configuration. It always holds. */
    record Bound(List<Formula.Sum> sums) implements Claim {
        @Override
        public ClaimScope scope() {
            return ClaimScope.WHOLE_GRAPH;
        }
    }
}
