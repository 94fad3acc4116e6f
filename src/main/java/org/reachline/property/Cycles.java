package org.reachline.property;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.ClaimScope;
import org.reachline.model.StateFormula;

/**
 * Finds the paths that go on within a set for ever and meet some <i>demands</i>. A demand names some states and some moves: a
 * path that passes those states again and again must also take those moves again and again. Each {@code fair} transition is one,
 * and so is the rule that a path must not only switch in no time.
 *
 * <p>It shrinks the set to its <i>core</i>, where each state has a move within the core, and each state of a demand leads within it
 * to a move that meets the demand (Emerson and Lei's fixed point). No such cycle is lost on the way, and from each state of the
 * core a path leads to one.
 */
final class Cycles {
    private final SetAlgebra algebra;
    private final int states;
    private final MoveFilter moves;

    /** What a cycle takes: the moves without the rare ones. */
    private final MoveFilter repeated;

    private final MoveFilter.Delay delay;
    private final List<StateFormula.Fires> fair;

    private record Demand(int states, MoveFilter moves) {}

    /**
     * @param states holds all states that the moves lead to from the sets that it is given
     * @param delay each cycle needs a move that has it
     */
    Cycles(SetAlgebra algebra, int states, MoveFilter moves, MoveFilter.Delay delay, ClaimScope scope) {
        this.algebra = algebra;
        this.states = states;
        this.moves = moves;
        this.delay = delay;
        fair = scope.fair();
        repeated = moves.withoutRare(scope);
    }

    /** Returns the states of a set from which a path leads within it to one of some ends, or to such a cycle. */
    int lasting(int within, int ends) {
        if (algebra.isEmpty(within)) {
            return within;
        }
        int ending = algebra.somePath(within, algebra.intersection(within, ends), moves);
        int rest = algebra.difference(within, ending);
        return algebra.union(ending, algebra.somePath(rest, core(rest), moves));
    }

    /** Goes on from a state that leads within a set to such a cycle and to no end, and closes the cycle. */
    void show(int within, TraceBuilder trace) {
        int core = core(within);
        trace.goTo(within, core, moves);
        List<Demand> demands = demands(core);
        // All states of the loop reach the same moves. So if one is a state of a demand, each round meets that demand.
        trace.loop(() -> {
            int length = trace.length();
            for (Demand demand : demands) {
                int sources = sources(algebra, core, demand);
                if (trace.endsIn(algebra.somePath(core, sources, repeated))) {
                    trace.goTo(core, sources, repeated);
                    trace.take(demand.moves(), core);
                }
            }
            if (trace.length() == length) {
                trace.take(repeated, core);
            }
        });
    }

    private int core(int within) {
        List<Demand> demands = demands(within);
        SetAlgebra holder = algebra.scratch();
        try {
            for (int left = within; ; ) {
                SetAlgebra previous = holder;
                holder = algebra.scratch();
                try (previous) {
                    int endless =
                            holder.difference(left, holder.everyPath(left, holder.difference(states, left), repeated));
                    left = endless;
                    for (Demand demand : holder.isEmpty(endless) ? List.<Demand>of() : demands) {
                        left = meeting(demand, left, holder);
                    }
                    if (holder.isEmpty(holder.difference(endless, left))) {
                        return algebra.copy(left);
                    }
                }
            }
        } finally {
            holder.close();
        }
    }

    /** Takes out of a set the states of a demand that cannot meet it within the set. */
    private int meeting(Demand demand, int set, SetAlgebra holder) {
        try (SetAlgebra scratch = algebra.scratch()) {
            int asking = scratch.intersection(set, demand.states());
            return scratch.isEmpty(asking)
                    ? set
                    : holder.difference(
                            set,
                            scratch.difference(asking, scratch.somePath(set, sources(scratch, set, demand), repeated)));
        }
    }

    private static int sources(SetAlgebra maker, int set, Demand demand) {
        return maker.intersection(set, maker.predecessors(set, demand.moves()));
    }

    /** Leaves out those that no state of a set has. */
    private List<Demand> demands(int set) {
        List<Demand> demands = new ArrayList<>();
        for (StateFormula.Fires steps : fair) {
            try (SetAlgebra scratch = algebra.scratch()) {
                if (scratch.meet(set, algebra.firing(steps))) {
                    demands.add(new Demand(algebra.firing(steps), repeated.firing(steps)));
                }
            }
        }
        if (delay != MoveFilter.Delay.ANY) {
            demands.add(new Demand(ReachableSets.ALL, repeated.with(delay)));
        }
        return demands;
    }
}
