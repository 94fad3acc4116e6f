package org.reachline.model;

import java.util.List;

/** A question about the whole graph that is reachable from a model's initial state. */
public sealed interface Claim {
    /** Returns the same claim for a model that has only these configurations, in this order. */
    default Claim select(List<Integer> configurations) {
        return switch (this) {
            case Holds holds -> new Holds(holds.formula().select(configurations));
            case LeadsTo leads ->
                new LeadsTo(
                        leads.trigger().select(configurations), leads.response().select(configurations), leads.limit());
            case Count count -> new Count(count.formula().select(configurations));
            case Free free ->
                new Free(
                        free.fault(),
                        free.among().select(configurations),
                        free.ends().select(configurations));
            case Bound bound ->
                new Bound(configurations.stream().map(bound.sums()::get).toList());
        };
    }

    /** The formula holds in the initial state. */
    record Holds(StateFormula formula) implements Claim {}

    /** From every state with the trigger, one with the response comes on every path, after waits of at most {@code limit} in all. */
    record LeadsTo(StateFormula trigger, StateFormula response, long limit) implements Claim {
        public static final long NO_LIMIT = Long.MAX_VALUE;
    }

    /** Asks how many states satisfy the formula, and for a path to one. It always holds. */
    record Count(StateFormula formula) implements Claim {}

    /**
     * No state of some whole configurations has a built-in fault. The trace leads to one that has.
     *
     * @param ends the configurations whose deadlocks are planned
     */
    record Free(Fault fault, StateFormula among, StateFormula ends) implements Claim {}

    /** What only the paths from a state can tell of it. */
    enum Fault {
        TIME_LOCK,
        /** Steps can repeat for ever through states in which no time can pass. The trace ends in such a loop. */
        ZERO_TIME_CYCLE,
        /** A standstill from which not every path leads to a planned end. No switch of the task leads outside. */
        STANDSTILL
    }

    /** Asks for the largest value of a sum, which is given for each configuration. It always holds. */
    record Bound(List<Formula.Sum> sums) implements Claim {}
}
