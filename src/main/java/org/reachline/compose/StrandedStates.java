package org.reachline.compose;

import com.google.common.base.Suppliers;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.Formula;
import org.reachline.property.MoveFilter;

/**
 * Seeks states that have no path to a goal, with a {@link Funnel}. The only entry of a task leads to every goal. So all moments are
 * run towards it once, and a goal for all states concerns only those that were left. The task's {@link InstantLoops} must be harmless.
 */
final class StrandedStates {
    private static final int TRIALS_IN_WORK = 8;

    private final ComposedSets sets;
    private final SymbolicTask task;
    private final TaskSet moments;
    private final MoveFilter undisturbed;
    private final boolean canRun;
    private final Supplier<Remainder> notHome = Suppliers.memoize(this::runHome);

    private @Nullable TaskSet reachedByAll;

    /** What the next funnel gets. A task that does not suit them soon has none left. */
    private long work;

    /** No move leaves the trap, which may be empty. */
    private record Remainder(TaskSet moments, Funnel.End end, TaskSet trap) {}

    /** The funnels that cannot tell take about this much work together. */
    StrandedStates(ComposedSets sets, long work) {
        this.sets = sets;
        this.work = work;
        task = sets.task;
        moments = sets.preimages.moments;
        undisturbed = MoveFilter.undisturbed(task.model);
        canRun = neverStalls(undisturbed);
    }

    private boolean neverStalls(MoveFilter moves) {
        try (EdgePreimages taken = sets.preimages.taking(moves)) {
            return !InstantLoops.canOnlySwitch(task, taken, sets.resting());
        }
    }

    /** Returns some of the starts that have no path, which are none only if all have one; or nothing if it cannot tell. */
    Optional<TaskSet> someOf(TaskSet starts, TaskSet through, List<Formula> unmet, TaskSet goal) {
        boolean unguarded = through.containsAll(moments);
        if (unguarded && reachedByAll != null && goal.containsAll(reachedByAll)) {
            return Optional.of(new TaskSet(task, _ -> Forest.EMPTY));
        }
        long begun = task.forest.meter.work();
        Optional<TaskSet> found = canRun && work > 0 ? seek(starts, through, unmet, goal) : Optional.empty();
        work -= found.isPresent() ? 0 : 2 * (task.forest.meter.work() - begun);
        if (reachedByAll == null
                && found.filter(TaskSet::isEmpty).isPresent()
                && starts.containsAll(sets.preimages.states)) {
            reachedByAll = new TaskSet(task, goal::in);
        }
        return found;
    }

    private Optional<TaskSet> seek(TaskSet starts, TaskSet through, List<Formula> unmet, TaskSet goal) {
        boolean hasHome = task.entries.size() == 1
                && task.passages.stream().allMatch(passage -> passage.carry().isPresent())
                && through.containsAll(moments);
        if (hasHome && notHome.get().end == Funnel.End.TOO_MANY) {
            return Optional.empty();
        }
        if (hasHome && notHome.get().trap.meets(starts) && !notHome.get().trap.meets(goal)) {
            return Optional.of(notHome.get().trap.within(starts));
        }
        TaskSet first = hasHome
                        && (starts == sets.preimages.states
                                || notHome.get().moments.isEmpty())
                ? notHome.get().moments
                : starts;
        Function<MoveFilter, Optional<TaskSet>> attempt = moves -> {
            try (TaskSet left = new TaskSet(task, first::in);
                    Funnel funnel = new Funnel(sets, through, unmet, goal, work)) {
                if (hasHome) {
                    task.modes.forEach(mode -> funnel.leading.add(mode, task.start(mode)));
                }
                return left.isEmpty()
                                || funnel.drain(left, moves) == Funnel.End.ALL_LEAD
                                || funnel.trapped.meets(starts)
                        ? Optional.of(funnel.trapped.within(starts))
                        : Optional.empty();
            }
        };
        return attempt.apply(undisturbed).or(() -> {
            MoveFilter fewer = new Restraints(task, through, goal).narrow(undisturbed, first, work / TRIALS_IN_WORK);
            return !fewer.equals(undisturbed) && neverStalls(fewer) ? attempt.apply(fewer) : Optional.empty();
        });
    }

    private Remainder runHome() {
        TaskSet left = new TaskSet(task, moments::in);
        try (TaskSet home = new TaskSet(task, task::start);
                Funnel funnel = new Funnel(
                        sets, moments, Collections.nCopies(task.modes.size(), Formula.always()), home, work)) {
            return new Remainder(left, funnel.drain(left, undisturbed), new TaskSet(task, funnel.trapped::in));
        }
    }
}
