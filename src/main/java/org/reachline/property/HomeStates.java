package org.reachline.property;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.task.Task;

/**
 * Lets all {@code EF} formulas of a task share one search. A <i>home</i> is a set of states that a sound line can always get
 * to: its entry state, or the states in which it can be left. Whatever leads home also leads to each goal that home leads
 * to. So a goal's own search keeps to the states that cannot get home, and most lines have none.
 */
final class HomeStates implements AutoCloseable {
    /**
     * The search for the entry state costs several for a large goal. Where the exits serve most goals, it is not known how many
     * are left, so this many get their own search first.
     */
    private static final int DIRECT_SEARCHES = 3;

    private final Task task;
    private final ReachableSets sets;
    private final SetAlgebra own;
    private final boolean worthSharing;
    private final Home entry = new Home();
    private final Home exits = new Home();
    private int directSearches;

    HomeStates(Task task, ReachableSets sets, IntSupplier numbers) {
        this.task = task;
        this.sets = sets;
        own = new SetAlgebra(sets, numbers);
        worthSharing = task.claims().stream().mapToLong(HomeStates::searches).sum() > 1;
        directSearches = hasExits() ? DIRECT_SEARCHES : 0;
    }

    private boolean hasExits() {
        return task.model().switches().stream().anyMatch(change -> change.target() == Switch.OUTSIDE);
    }

    /** Returns the states from which any path leads to a goal. */
    int leadingTo(int goal, SetAlgebra maker) {
        Home home = worthSharing && !sets.isEmpty(goal) ? homeBefore(goal) : null;
        if (home == null) {
            return maker.of(new SetOperation.SomePath(ReachableSets.ALL, goal, MoveFilter.ALL));
        }
        int stranded = home.stranded();
        if (sets.isEmpty(stranded)) {
            return ReachableSets.ALL;
        }
        int saved = maker.somePath(stranded, maker.intersection(stranded, goal), MoveFilter.ALL);
        return maker.complement(maker.difference(stranded, saved));
    }

    /** Whether every state leads to one of a goal in which an exit is open. Returns false if it cannot tell. */
    boolean allLeaveThrough(int goal) {
        return worthSharing && containsExits(goal) && sets.isEmpty(exits.stranded());
    }

    private boolean containsExits(int goal) {
        if (!hasExits()) {
            return false;
        }
        exits.states = StateFormula.opening(
                task.model(), index -> task.model().switches().get(index).target() == Switch.OUTSIDE);
        int leaving = own.where(exits.states);
        try (SetAlgebra scratch = own.scratch()) {
            return !scratch.isEmpty(leaving) && scratch.isEmpty(scratch.difference(leaving, goal));
        }
    }

    /** Returns a home whose states all lead to a goal that is not empty. */
    private @Nullable Home homeBefore(int goal) {
        Model model = task.model();
        try (SetAlgebra scratch = own.scratch()) {
            if (containsExits(goal)) {
                return exits;
            }
            if (directSearches-- > 0) {
                return null;
            }
            if (!entry.tried && task.entries().size() == 1) {
                entry.tried = true;
                StateFormula.Marking marking =
                        markingOf(State.declared(model, task.entries().getFirst()));
                // A state with the same marking and other clocks need not lead to all states.
                entry.states = sets.count(scratch.where(marking)).equals(BigInteger.ONE) ? marking : null;
            }
            return entry.states == null ? null : entry;
        }
    }

    private StateFormula.Marking markingOf(State state) {
        Formula tokens =
                Formula.having(IntStream.range(0, state.marking().length).toArray(), state.marking());
        return new StateFormula.Marking(
                IntStream.range(0, task.model().configurations().size())
                        .mapToObj(index -> index == state.configuration() ? tokens : new Formula.Not(Formula.always()))
                        .toList());
    }

    /** Counts the {@code EF} formulas of a claim, but for an outermost one, which needs no search. */
    private static long searches(Claim claim) {
        if (!(claim instanceof Claim.Holds holds) || claim.scope().isLocal()) {
            return 0;
        }
        StateFormula outermost = holds.formula() instanceof StateFormula.Not not ? not.operand() : holds.formula();
        return outermost
                .parts()
                .skip(1)
                .filter(part -> part instanceof StateFormula.ExistsUntil until
                        && until.through().equals(StateFormula.truth()))
                .count();
    }

    @Override
    public void close() {
        own.close();
    }

    private final class Home {
        private StateFormula.@Nullable Marking states;
        private boolean tried;
        private @Nullable Integer stranded;

        /** Returns the states that cannot get here. No move leaves them. */
        int stranded() {
            if (stranded == null) {
                try (SetAlgebra scratch = own.scratch()) {
                    StateFormula.Marking here = requireNonNull(states);
                    stranded = own.complement(
                            scratch.surelyLead(ReachableSets.ALL, StateFormula.truth(), here, MoveFilter.ALL)
                                    ? ReachableSets.ALL
                                    : scratch.somePath(ReachableSets.ALL, scratch.where(here), MoveFilter.ALL));
                }
            }
            return stranded;
        }
    }
}
