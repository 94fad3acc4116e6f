package org.reachline.compose;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula.Fires;

/**
 * Seeks states that have no path to a goal, with {@link TrapSearch}es. It remembers what it has found, since a line's goals mostly hold,
 * or fail, for one reason. The task's {@link InstantLoops} must be harmless.
 */
final class StrandedStates {
    /** About the work of showing that one moment of a hub leads home. */
    private static final long WORK_PER_WALK = 5_000;

    private static final int MOST_GUESSES = 4;

    private final SymbolicTask task;
    private final Forest forest;
    private final EdgePreimages preimages;
    private final long spareWork;
    /** Goals that every moment leads to. */
    private final List<TaskSet> reachedByAll = new ArrayList<>();
    /** The traps found so far, of any goal. */
    private final TaskSet jams;

    private final Supplier<Boolean> allLeadHomeOrJam = Suppliers.memoize(this::leadThroughHub);

    /** {@code spareWork} is what it may spend on each attempt that can fail. */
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
     * @param through the moments with some markings
     * @param goal likewise. It is also met where one of the steps is possible, and is met somewhere.
     */
    Optional<TaskSet> someOf(TaskSet starts, TaskSet through, TaskSet goal, List<Formula> goalFormulas, Fires steps) {
        try (TaskSet open = new TaskSet(task, mode -> forest.union(through.in(mode), goal.in(mode)))) {
            boolean unguarded = open.containsAll(preimages.moments);
            if (!open.containsAll(starts) || (unguarded && reachedByAll.stream().anyMatch(goal::containsAll))) {
                return Optional.of(new TaskSet(task, mode -> forest.difference(starts.in(mode), open.in(mode))));
            }
            boolean onlyJams = unguarded && allLeadHomeOrJam.get();
            TrapSearch search = new TrapSearch(task, preimages, open, goal, steps);
            try (TaskSet known = search.largestAmong(jams)) {
                if (onlyJams || known.meets(starts)) {
                    return startsIn(known, starts, search);
                }
            }
            try (TaskSet trap = search.after(starts)) {
                if (!trap.isEmpty() && !trap.meets(starts) && canShun(trap, starts, open, goal, goalFormulas, steps)) {
                    return Optional.of(trap.within(starts));
                }
                if (trap.isEmpty() && steps.isEmpty() && starts.containsAll(preimages.states)) {
                    reachedByAll.add(new TaskSet(task, goal::in));
                }
                return startsIn(trap, starts, search);
            }
        }
    }

    /** Tries to show that each start has a path to the goal that passes nothing like a trap. */
    private boolean canShun(
            TaskSet first, TaskSet starts, TaskSet open, TaskSet goal, List<Formula> goalFormulas, Fires steps) {
        TrapPatterns patterns = new TrapPatterns(task, goalFormulas);
        try (TaskSet safe = new TaskSet(task, open::in);
                TaskSet traps = new TaskSet(task, first::in)) {
            for (int round = 0; round < MOST_GUESSES && patterns.removeLike(traps, safe); round++) {
                safe.addAll(goal);
                if (!safe.containsAll(starts)) {
                    return false;
                }
                try (TaskSet trap = new TrapSearch(task, preimages, safe, goal, steps).after(starts)) {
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
        Fires none = new Fires(Collections.nCopies(task.modes.size(), List.of()));
        try (TaskSet atHub = new TaskSet(task, mode -> mode.index() == hub.index() ? moments.in(mode) : Forest.EMPTY);
                TaskSet leading = new TrapSearch(task, preimages, moments, atHub, none).after(moments)) {
            jams.addAll(leading);
            task.modes.forEach(mode -> leading.add(mode, task.start(mode)));
            return new HomewardWalks(task).addAll(leading, hub, moments, spareWork);
        }
    }
}
