package org.reachline.model;

import java.util.List;

/** A question about the graph that is reachable from a model's initial state. */
public sealed interface Claim {
    ClaimScope scope();

    /** Returns the same claim for a model that has only these configurations, in this order. */
    default Claim select(List<Integer> configurations) {
        return switch (this) {
            case Holds holds ->
                new Holds(
                        holds.formula().select(configurations),
                        holds.premise().select(configurations),
                        scope().select(configurations));
            case LeadsTo leads ->
                new LeadsTo(
                        leads.trigger().select(configurations),
                        leads.response().select(configurations),
                        leads.least(),
                        leads.limit(),
                        scope().select(configurations));
            case Count count -> new Count(count.formula().select(configurations), scope().select(configurations));
            case Free free ->
                new Free(
                        free.fault(),
                        free.among().select(configurations),
                        free.ends().select(configurations));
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
     * all. A side that is a {@link StateFormula.Fires} stands for a step that fires it, and any other for a state.
     *
     * @param least is {@link #NO_LEAST} unless the trigger is a step
     */
    record LeadsTo(StateFormula trigger, StateFormula response, long least, long limit, ClaimScope scope)
            implements Claim {
        public static final long NO_LEAST = -1;
        public static final long NO_LIMIT = Long.MAX_VALUE;

        public LeadsTo(StateFormula trigger, StateFormula response, long limit) {
            this(trigger, response, NO_LEAST, limit, ClaimScope.WHOLE_GRAPH);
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
