package org.reachline.property;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.reachline.model.ClaimScope;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.property.Counters.Counter;

/**
 * Finds the paths that go on within a set for ever and meet some <i>demands</i>. A demand names some states and some moves: a
 * path that passes those states again and again must also take those moves again and again. Each {@code fair} transition is one,
 * and so is the rule that a path must not only switch in no time.
 *
 * <p>It shrinks the set to its <i>core</i>, where each state has a move within the core, and each state of a demand leads within it
 * to a move that meets the demand (Emerson and Lei's fixed point). No such cycle is lost on the way, and from each state of the
 * core a path leads to one.
 *
 * <p>A round takes out only the last of a row of unfair cycles, and a batch has one for each piece, as a timer has for each tick. So after a few rounds it
 * also looks for {@link Counters} that no cycle changes, and leaves out the moves that do. The row then falls apart.
 */
final class Cycles {
    private static final int ROUNDS_PER_COUNTER = 3;

    /** Parts take their rounds one after another, so there may be only a few. */
    private static final int MOST_PARTS = 8;

    private final Model model;
    private final Supplier<Counters> counters;
    private final SetAlgebra algebra;
    private final int states;
    private final MoveFilter moves;

    /** What a cycle takes: the moves without the rare ones. */
    private final MoveFilter repeated;

    private final MoveFilter.Delay delay;
    private final List<StateFormula.Fires> fair;

    private record Demand(int states, MoveFilter moves) {}

    /** A set that no cycle leaves, and the moves that its cycles may have. */
    private record Part(int states, MoveFilter moves) {}

    /**
     * @param states holds all states that the moves lead to from the sets that it is given
     * @param delay each cycle needs a move that has it
     */
    Cycles(Model model, SetAlgebra algebra, int states, MoveFilter moves, MoveFilter.Delay delay, ClaimScope scope) {
        this.model = model;
        counters = Suppliers.memoize(() -> new Counters(model));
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
        List<Demand> demands = demands(core, repeated);
        // All states of the loop reach the same moves. So if one is a state of a demand, each round meets that demand.
        trace.loop(core, repeated, () -> {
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
        try (SetAlgebra keeper = algebra.scratch()) {
            List<Part> parts = new ArrayList<>(List.of(new Part(within, repeated)));
            int core = core(parts.getFirst(), parts, keeper);
            for (int index = 1; index < parts.size(); index++) {
                core = algebra.union(core, core(parts.get(index), parts, keeper));
            }
            return core;
        }
    }

    /** Returns the core of a part, without what it leaves to further parts, whose sets the keeper holds. */
    private int core(Part part, List<Part> parts, SetAlgebra keeper) {
        MoveFilter taken = part.moves();
        List<Demand> demands = demands(part.states(), taken);
        SetAlgebra holder = algebra.scratch();
        try {
            for (int left = part.states(), round = 1, tried = 0; ; round++) {
                ClaimTurn.payForRound();
                SetAlgebra previous = holder;
                holder = algebra.scratch();
                try (previous) {
                    int endless =
                            holder.difference(left, holder.everyPath(left, holder.difference(states, left), taken));
                    left = endless;
                    for (Demand demand : holder.isEmpty(endless) ? List.<Demand>of() : demands) {
                        left = meeting(demand, left, taken, holder);
                    }
                    if (holder.isEmpty(holder.difference(endless, left))) {
                        return algebra.copy(left);
                    }
                    if (round % ROUNDS_PER_COUNTER == 0 && counters.get().size() > 0) {
                        Counter counter =
                                counters.get().get(tried++ % counters.get().size());
                        int cyclic = mayChangeOnCycles(counter, left, taken, holder);
                        int rest = holder.difference(left, cyclic);
                        if ((holder.isEmpty(cyclic) || parts.size() < MOST_PARTS) && changes(counter, rest, taken)) {
                            if (!holder.isEmpty(cyclic)) {
                                parts.add(new Part(keeper.copy(cyclic), taken));
                            }
                            left = rest;
                            taken = counter.unchangedBy(taken);
                            demands = demands(left, taken);
                            tried = 0;
                        }
                        if (counter.running() != null) {
                            left = holder.difference(left, needingTime(rest, taken, holder));
                        }
                    }
                }
            }
        } finally {
            holder.close();
        }
    }

    /** Returns states of a set that include each cycle with a move that may change a counter. No cycle leaves them. */
    private int mayChangeOnCycles(Counter counter, int set, MoveFilter taken, SetAlgebra holder) {
        try (SetAlgebra scratch = algebra.scratch()) {
            int left = set;
            for (StateFormula.Fires steps : counter.onCycles()) {
                left = scratch.somePath(left, changing(scratch, left, taken, steps, counter), taken);
            }
            return counter.running() == null
                    ? holder.copy(left)
                    : holder.union(left, scratch.difference(set, scratch.of(counter.running())));
        }
    }

    /** No cycle in a set takes time. Returns its states that would need one, since only a step can do without the delay. */
    private int needingTime(int set, MoveFilter taken, SetAlgebra maker) {
        return switch (delay) {
            case ANY -> maker.difference(set, set);
            case BEFORE_ALL -> set;
            case BEFORE_SWITCHES -> {
                MoveFilter steps = taken.barring(MoveFilter.stepsOf(model).barredSwitches());
                yield maker.difference(
                        set, maker.somePath(set, maker.intersection(set, maker.predecessors(set, steps)), taken));
            }
        };
    }

    private boolean changes(Counter counter, int set, MoveFilter taken) {
        try (SetAlgebra scratch = algebra.scratch()) {
            return Stream.of(counter.raising(), counter.lowering())
                    .anyMatch(steps -> !scratch.isEmpty(changing(scratch, set, taken, steps, counter)));
        }
    }

    /** Returns the states of a set with a move within it that is one of some steps, or resets a counter. */
    private int changing(SetAlgebra maker, int set, MoveFilter taken, StateFormula.Fires steps, Counter counter) {
        MoveFilter resets = MoveFilter.SWITCHES
                .barring(taken.barredSwitches())
                .barring(MoveFilter.stepsAnd(model, counter.resetting()::contains)
                        .barredSwitches());
        int stepping = maker.predecessors(set, taken.firing(steps));
        return maker.intersection(
                set, counter.resetting().isEmpty() ? stepping : maker.union(stepping, maker.predecessors(set, resets)));
    }

    /** Takes out of a set the states of a demand that cannot meet it within the set. */
    private int meeting(Demand demand, int set, MoveFilter taken, SetAlgebra holder) {
        try (SetAlgebra scratch = algebra.scratch()) {
            int asking = scratch.intersection(set, demand.states());
            return scratch.isEmpty(asking)
                    ? set
                    : holder.difference(
                            set,
                            scratch.difference(asking, scratch.somePath(set, sources(scratch, set, demand), taken)));
        }
    }

    private static int sources(SetAlgebra maker, int set, Demand demand) {
        return maker.intersection(set, maker.predecessors(set, demand.moves()));
    }

    /** Leaves out those that no state of a set has. */
    private List<Demand> demands(int set, MoveFilter taken) {
        List<Demand> demands = new ArrayList<>();
        for (StateFormula.Fires steps : fair) {
            try (SetAlgebra scratch = algebra.scratch()) {
                if (scratch.meet(set, algebra.firing(steps))) {
                    demands.add(new Demand(algebra.firing(steps), taken.firing(steps)));
                }
            }
        }
        if (delay != MoveFilter.Delay.ANY) {
            demands.add(new Demand(ReachableSets.ALL, taken.with(delay)));
        }
        return demands;
    }
}
