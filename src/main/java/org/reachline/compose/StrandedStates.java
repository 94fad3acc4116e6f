package org.reachline.compose;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.StateFormula.Fires;
import org.reachline.property.MoveFilter;
import org.reachline.property.PathQuestion;

/**
 * Seeks states that have no path to a goal, with {@link TrapSearch}es. It remembers what it has found, since a line's goals mostly hold,
 * or fail, for one reason. The task's {@link InstantLoops} must be harmless.
 */
final class StrandedStates {
    /** About the work of showing that one moment of a hub leads home. */
    private static final long WORK_PER_WALK = 5_000;

    private static final int MOST_GUESSES = 4;
    private static final int MOST_KEPT_GOALS = 8;

    private final SymbolicTask task;
    private final Forest forest;
    private final EdgePreimages preimages;
    private long spareWork;
    /** Goals that every moment leads to. */
    private final List<TaskSet> reachedByAll = new ArrayList<>();
    /** Steps that some moves lead to from every moment. */
    private final ListMultimap<MoveFilter, Fires> alwaysPossible = ArrayListMultimap.create();
    /** The traps found so far, of any goal. */
    private final TaskSet jams;

    private final Supplier<Boolean> allLeadHomeOrJam = Suppliers.memoize(this::leadThroughHub);

    /** {@code spareWork} is what it may spend on an attempt that can fail. After a failure it spends less. */
    StrandedStates(SymbolicTask task, EdgePreimages preimages, long spareWork) {
        this.task = task;
        this.preimages = preimages;
        this.spareWork = spareWork;
        forest = task.forest;
        jams = new TaskSet(task, _ -> Forest.EMPTY);
    }

    /**
     * Returns some of the starts that have no path, which are none only if all have one; or nothing if it cannot tell.
     *
     * @param through the moments with the question's markings
     * @param goal likewise. Some state has one of these, or one of the question's steps.
     */
    Optional<TaskSet> someOf(TaskSet starts, TaskSet through, TaskSet goal, PathQuestion question) {
        try (TaskSet open = new TaskSet(task, mode -> forest.union(through.in(mode), goal.in(mode)));
                EdgePreimages taken = preimages.taking(question.moves())) {
            boolean free = question.moves().equals(MoveFilter.ALL) && open.containsAll(preimages.moments);
            if (!open.containsAll(starts) || (free && reachedByAll.stream().anyMatch(goal::containsAll))) {
                return Optional.of(new TaskSet(task, mode -> forest.difference(starts.in(mode), open.in(mode))));
            }
            boolean onlyJams = free && allLeadHomeOrJam.get();
            Function<TaskSet, TrapSearch> searchIn = passable -> new TrapSearch(
                    task,
                    taken,
                    passable,
                    goal,
                    question.steps(),
                    passable.containsAll(preimages.moments) ? alwaysPossible.get(question.moves()) : List.of());
            TrapSearch search = searchIn.apply(open);
            try (TaskSet known = search.largestAmong(jams)) {
                if (onlyJams || known.meets(starts)) {
                    return startsIn(known, starts, search);
                }
            }
            try (TaskSet trap = search.after(starts)) {
                if (trap.isEmpty() && starts.containsAll(preimages.states)) {
                    noteReachedByAll(goal, question);
                }
                boolean shunned =
                        !trap.isEmpty() && !trap.meets(starts) && canShun(trap, starts, open, goal, question, searchIn);
                return shunned ? Optional.of(trap.within(starts)) : startsIn(trap, starts, search);
            }
        }
    }

    private void noteReachedByAll(TaskSet goal, PathQuestion question) {
        if (goal.isEmpty()) {
            alwaysPossible.put(question.moves(), question.steps());
        } else if (question.steps().isEmpty() && reachedByAll.size() < MOST_KEPT_GOALS) {
            reachedByAll.add(new TaskSet(task, goal::in));
        }
    }

    /** Tries to show that each start has a path to the goal that passes nothing like a trap. */
    private boolean canShun(
            TaskSet first,
            TaskSet starts,
            TaskSet open,
            TaskSet goal,
            PathQuestion question,
            Function<TaskSet, TrapSearch> searchIn) {
        TrapPatterns patterns = new TrapPatterns(task, question.goal());
        try (TaskSet safe = new TaskSet(task, open::in);
                TaskSet traps = new TaskSet(task, first::in)) {
            for (int round = 0; round < MOST_GUESSES && patterns.removeLike(traps, safe); round++) {
                safe.addAll(goal);
                if (!safe.containsAll(starts)) {
                    return false;
                }
                try (TaskSet trap = searchIn.apply(safe).after(starts)) {
                    if (trap.isEmpty()) {
                        return true;
                    }
                    traps.addAll(trap);
                }
            }
            return false;
        }
    }

    /** Each start leads to the goal or to the trap, which it spoils. */
    private Optional<TaskSet> startsIn(TaskSet trap, TaskSet starts, TrapSearch search) {
        AtomicBoolean decides = new AtomicBoolean(trap.isEmpty() || trap.meets(starts));
        if (!decides.get()) {
            forest.tryWithin(spareWork, () -> decides.set(!search.moveTowards(starts, trap) || trap.meets(starts)));
            spareWork /= decides.get() ? 1 : 4;
        }
        if (decides.get() && trap.meets(starts)) {
            jams.addAll(trap);
        }
        return decides.get() ? Optional.of(trap.within(starts)) : Optional.empty();
    }

    /**
     * The only entry of a task leads to every goal. Tries to show that each moment leads there or to the jams, by way of a <i>hub</i>: a
     * configuration with few moments, such as a line that is switched off.
     */
    private boolean leadThroughHub() {
        TaskSet moments = preimages.moments;
        SymbolicConfiguration hub = task.modes.stream()
                .filter(mode -> moments.in(mode) != Forest.EMPTY)
                .min(Comparator.comparing(mode -> task.counter.size(moments.in(mode))))
                .orElseThrow();
        if (task.entries.size() > 1 || task.counter.size(moments.in(hub)).doubleValue() * WORK_PER_WALK > spareWork) {
            return false;
        }
        Fires none = PathQuestion.noSteps(task.modes.size());
        try (TaskSet atHub = TaskSet.within(task, hub, moments.in(hub));
                TaskSet leading = new TrapSearch(task, preimages, moments, atHub, none, List.of()).after(moments)) {
            jams.addAll(leading);
            task.modes.forEach(mode -> leading.add(mode, task.start(mode)));
            return new HomewardWalks(task).addAll(leading, hub, moments, spareWork);
        }
    }
}
