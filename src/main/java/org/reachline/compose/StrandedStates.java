package org.reachline.compose;

import com.google.common.base.Suppliers;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.reachline.model.Formula;
import org.reachline.property.MoveFilter;

/**
 * Seeks states that have no path to a goal, with a {@link Funnel}. The only entry of a task leads to every goal. So all moments are
 * run towards it once, and a goal for all states concerns only those that were left. The task's {@link InstantLoops} must be harmless.
 */
final class StrandedStates {
    private final ComposedSets sets;
    private final SymbolicTask task;
    private final TaskSet moments;
    private final long work;
    private final boolean canRun;
    private final Supplier<Remainder> notHome = Suppliers.memoize(this::runHome);

    /** No move leaves the trap, which may be empty. */
    private record Remainder(TaskSet moments, Funnel.End end, TaskSet trap) {}

    /** Each funnel gets this much work. */
    StrandedStates(ComposedSets sets, long work) {
        this.sets = sets;
        this.work = work;
        task = sets.task;
        moments = sets.preimages.moments;
        try (EdgePreimages undisturbed = sets.preimages.taking(MoveFilter.undisturbed(task.model))) {
            canRun = !InstantLoops.canOnlySwitch(task, undisturbed, sets.resting());
        }
    }

    /** Returns some of the starts that have no path, which are none only if all have one; or nothing if it cannot tell. */
    Optional<TaskSet> someOf(TaskSet starts, TaskSet through, List<Formula> unmet, TaskSet goal) {
        if (!canRun) {
            return Optional.empty();
        }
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
        try (TaskSet left = new TaskSet(task, first::in);
                Funnel funnel = new Funnel(sets, through, unmet, goal, work)) {
            if (hasHome) {
                task.modes.forEach(mode -> funnel.leading.add(mode, task.start(mode)));
            }
            return left.isEmpty() || funnel.drain(left) == Funnel.End.ALL_LEAD || funnel.trapped.meets(starts)
                    ? Optional.of(funnel.trapped.within(starts))
                    : Optional.empty();
        }
    }

    private Remainder runHome() {
        TaskSet left = new TaskSet(task, moments::in);
        try (TaskSet home = new TaskSet(task, task::start);
                Funnel funnel = new Funnel(
                        sets, moments, Collections.nCopies(task.modes.size(), Formula.always()), home, work)) {
            return new Remainder(left, funnel.drain(left), new TaskSet(task, funnel.trapped::in));
        }
    }
}
